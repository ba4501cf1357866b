# A rollback revived a withdrawn correction

- **Found by** a model testing [the fix for rollbacks](new-adapter-accepts-rolled-back-roster.md).
- **Symptom.** The operators returned from a correction to the computed roster. After a rollback, the adapter adopted the correction, in 2 of 2 runs.
- **Cause.** It restored the newest roster only if that was a correction.
- **Fix.** It restores the newest roster in either case.
- **Test.** "restores the computed roster after a rollback ...", in `ethereum/test/roster-submitter.test.ts`.
- **Cost.** None.
