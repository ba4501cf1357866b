# 158: a newest-only watcher returned an old height

**Found by** a tester of 0.4.0, with real relays behind slow or dead links.

| symptom | cause | fix |
| --- | --- | --- |
| `get` printed 16, and a watcher with the same mark then 9 | only queries read the stored mark | The watcher reads it before each result. If it is higher, the watcher queries `latest`, as `get` does. Waiting for the stream instead would starve a watcher whose neighbor keeps raising the mark. |
| The results were 73 heights old after 50 s, beside a healthy endpoint | only a waiting caller started a check, and this caller never waits | A newest-only stream has no backpressure, so its checks run whatever the caller does. |
| TypeScript returned 16 of 52 after a busy period | reconnections ran only inside `readBatch` | The stream is read in the background while the generator is suspended. |

**Cost.** One read of the mark per result. TypeScript verifies each downloaded certificate, also for a busy caller, as Rust does.

**Tests.** In both clients: "no height below" the mark of another process, and "busy caller" with a leader that fails or falls behind.
