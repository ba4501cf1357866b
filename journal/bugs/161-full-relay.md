# 161: a full relay dropped its health checks, and ended event sources

**Found by** a tester of 0.4.0. At 1,000 excess connections per second, 40 of 40 requests for `/healthz` were closed. In a burst of 300 reconnections, all but 32 got a 503.

**Cause.** Only 32 connections beyond the limit stayed open, which is 32 ms at that rate. An evicted one got the plain refusal before its request had been read.

**Fix.** A relay keeps up to 1,024, from the descriptors that `--max-connections` leaves. An evicted connection is closed without a status, after which an `EventSource` reconnects.

**Cost.** The default `--max-connections` falls by a sixteenth, at most by 992. An evicted client sees a closed connection instead of `Retry-After`.
A monitor still loses its request if 1,024 others connect before it arrives. A validator kept 32 at first, and now also keeps up to 1,024, from the descriptors that its other limits leave.

**Tests.** `full_relay_answers_a_monitor_whose_request_trails_many_connections`, `full_validator_answers_a_monitor_whose_request_trails_many_connections`, `evicted_connection_gets_no_status`.
