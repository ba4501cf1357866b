# 162: minor faults of clients and relays

**Found by** testers of 0.4.0.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A dead endpoint delayed a browser's reconnection to a healthy one by up to 4 s | Chromium throttles a page after many failed WebSockets | After a failed handshake, an endpoint must first answer a request. That costs a round trip. | "opens no further WebSocket to an endpoint that answers no request" |
| A page of another origin could not send `Prefer` | the preflight omitted it | it is listed | the preflight test in `requests.rs` |
| The relay's manifest failed its probes on an IPv6 cluster | it listened on `0.0.0.0` | it listens on `[::]`, like the validator's | none in the project |
| A relay of 0.3.0 exits at a resize | that release stores one certificate size | "Resizing" begins with their upgrade | none: a released program cannot change |
| The Rust client did not fall back to events behind a proxy that answers an upgrade with 404 or 502 | a lead, by reading | both count as a refusal | `uses_server_sent_events_if_a_proxy_refuses_the_upgrade` |
