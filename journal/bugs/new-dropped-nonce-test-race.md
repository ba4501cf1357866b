# A relayer test failed under load

- **Found by** a model that ran the relayer's tests on busy cores.
- **Symptom.** "fills a dropped nonce below a transaction that has timed out" failed in 5 of 12 concurrent runs.
- **Cause.** The test set `isReverted` before it reverted the chain and cleared its list of requests, so it could read the first update as the new one.
- **Fix.** It sets the flag last. The timeouts and assertions are unchanged, and 12 of 12 concurrent runs pass.
