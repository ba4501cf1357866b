# Peers with a round trip above 4 s never connect (open)

**Found by** a model that checked a record of clients' requests.

**Symptom.** With the allowed `max_round_trip_ms = 5000` and a round trip of 4.4 s, no peer connects.

**Cause.** `CONNECT_TIMEOUT` in `transport/stream/dialer.rs` is a fixed 4 s.

No fix was attempted, and it has no test yet.
