# 158: a newest-only watcher returned an old height

**Found by** a tester of 0.4.0, with real relays behind slow or dead links.

| symptom | cause | fix |
| --- | --- | --- |
| `get` printed 16, and a watcher with the same mark then 9 | only queries read the stored mark | The watcher reads it before each result. If it is higher, the watcher queries `latest`, as `get` does. Waiting for the stream instead would starve a watcher whose neighbor keeps raising the mark. |
| The results were 73 heights old after 50 s, beside a healthy endpoint | only a waiting caller started a check, and this caller never waits | A newest-only stream has no backpressure, so its checks run whatever the caller does. |
| TypeScript returned 16 of 52 after a busy period | reconnections ran only inside `readBatch` | The stream is read in the background while the generator is suspended. |

**Cost.** One read of the mark per result. TypeScript verifies each downloaded certificate, also for a busy caller, as Rust does.

**Tests.** In both clients: "no height below" the mark of another process, and "busy caller" with a leader that fails or falls behind.

## An unready relay kept a newest-only stream

It sent height 86 of 122, and ended the stream 35 s late, because readiness was checked only before a heartbeat. The poll of the host now tells the
broadcast threads each second while it is unready, and they end every live stream that had asked for that before the poll began.
The test is `unready_relay_ends_a_newest_only_stream_before_its_next_heartbeat`.

## A relay that resumed from a snapshot of its memory

It had its proof from before the snapshot, so it could serve a `latest` below what its original had served since. Readiness is now a lease of 5 s on the wall clock, which
each request checks, and a relay that finds it expired draws a new nonce. A proof per request or per few seconds was no option: a running relay must serve `latest` without a quorum.

**Cost.** After any pause of over 5 s, or such a step of the clock, `latest` is 503 until a quorum has signed again.
**Limit.** A restore after which the wall clock continues from the snapshot, or within 5 s of it, leaves no trace in the process.
The test, `suspended_relay_withholds_the_latest_height_until_a_new_proof`, blocks the relay's runtime; no real snapshot was restored.
