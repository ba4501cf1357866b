# EventSource ends at an outage (119), and nginx keeps old workers (120)

**119.** A browser's `EventSource` retries after a network error, and ends for good after any status but 200. nginx turned a stopped
relay into a 503. The same kind had three more cases without nginx: 429, `history_unavailable` and a full relay.

The fix answers a transient error with a stream that ends at once. It must not reach the Rust and TypeScript clients, which back off on a 429
and report the cause. `Accept` and `Cache-Control: no-cache` cannot tell them from a browser, since the TypeScript client in a browser sends both.
`Last-Event-ID` can. So a first connection still fails, where the page sees it. With `Pelagic-Require-Ready`, the relay answers 502 instead, so
that nginx tries its other relays first.

**120.** A replaced worker waits for its requests, and a stream never ends. `worker_shutdown_timeout` is valid only outside the `http` block, so it
ships in a second file. The rejected option was a maximum age for streams behind nginx, which needs no second file. At one minute, three
endpoints would reconnect 4,320 times a day, at an estimated 2 KB each: more than a newest-only wallet's whole budget of 8 MB.

Tests: `reconnecting_event_source_gets_an_empty_stream_for_a_transient_error` in `crates/pelagic-http/tests/streams.rs`;
`answers_a_reconnecting_event_source_with_200_whatever_fails` and `reload_ends_the_worker_of_an_open_stream` in `nginx.rs`.
