# WebSocket fragments held 256 MiB in the TypeScript client

**Found** by reading, in the search for the kind of bug 153, and shown by `clients/live-test/floods.test.ts`.

**Cause.** `ws` keeps each fragment as a view of its read of 64 KiB. An endpoint that puts control frames between fragments of one byte makes a message of 4 KiB hold 256 MiB.

**Fix.** A message has at most 16 fragments. The client also closes a socket with 4 KiB of unsent requests, which an endpoint that never reads could grow without a bound.

**Test.** It runs both clients and a relay beside nine kinds of flood and one healthy endpoint. Their peaks are 18, 98 and 49 MiB (Rust, TypeScript, relay); each exceeds its cap in 0.4.0.
