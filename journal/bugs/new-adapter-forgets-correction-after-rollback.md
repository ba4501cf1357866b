# The adapter dropped a correction when its validator reported an older epoch

- **Found by** a model testing the clients and connectors.
- **Symptom.** A validator was rolled back by two epochs, and caught up. Its adapter then submitted the computed roster instead of the operators' correction.
- **Cause.** Every election cleared the correction, also that of an older epoch.
- **Fix.** Corrections are kept by epoch, and an election drops only earlier ones.
- **Test.** "restores a correction after the validator has reported an older epoch", in `ethereum/test/roster-submitter.test.ts`.
- **Cost.** None.
