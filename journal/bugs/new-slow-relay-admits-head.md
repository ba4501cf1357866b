# A slow relay let a contradicting head pass the Engine API proxy

- **Found by** the author of [the fix of 166](166-finalized-tag.md), as a limit. Its tester showed it on EthereumJS, with a relay that takes 3 s for one height.
- **Symptom.** With height 5 certified, an orphan of height 4 got `VALID`, and became the node's head.
- **Cause.** A failed lookup counted as no certificate, so that a node could synchronize through pruned heights. But a pruned relay fetches those on demand.
- **Fix.** Such an update gets `SYNCING`, and does not reach the node. The log has `no_certificates`.
- **Cost.** While no relay answers, the head of a node that is below the newest known certificate stands still. Payloads still pass, and so does a head at or above that certificate.
  No real consensus client ran.
- **Limit.** A certificate that the process has never seen cannot be checked, nor a head whose header neither the node nor a payload has given.
- **Test.** `finalizer.test.ts`: "passes on no head of a certified height ...". It replaces a test that required the old behavior.
