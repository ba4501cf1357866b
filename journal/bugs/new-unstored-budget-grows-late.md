# An unstored budget did not grow while the relayer was idle

- **Found by** [the review](../reviews/0.5-connectors.md).
- **Symptom.** With an unusable state directory, the first message met `budget_exhausted`, however long the relayer had run.
- **Cause.** The budget grew from the first read of the balance, which only a pending message causes.
- **Fix.** It grows from the start. The bound is unchanged, since the uptimes of successive processes do not overlap.
- **Test.** `messages.test.ts`: "grows its budget while it is idle ...".
