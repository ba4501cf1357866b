# A restarted adapter accepted a rollback to an earlier correction

- **Found by** a model testing [the fix for rollbacks](new-adapter-accepts-rolled-back-roster.md).
- **Symptom.** After corrections A and B, the adapter restarted. It then adopted A from a rolled-back validator, in 2 of 2 runs.
- **Cause.** It replaced only a roster that it had seen or computed, in case a falling clock gave a new correction a lower `ETag`.
- **Fix.** A lower tag suffices, since the validator raises it despite its clock.
- **Test.** "restores a correction after a rollback to an unknown roster", in `ethereum/test/roster-submitter.test.ts`. It replaces the opposite assertion.
- **Cost.** The adapter can overwrite a new correction once, if the validator has lost its roster, its clock is behind the lost tag, and the operator submits before the adapter's next poll.
- **Result.** The finder's script passed 10 of 12 runs under load. In the failure with a log, the adapter had not read B before the rollback; it stores nothing, so the operator then submits again.
