# An unusable state directory stopped all messages

- **Found by** a model testing the fix of bug 168, which caused it.
- **Symptom.** With a home directory that is read-only or full, with an empty budget file, or as a user without a home, a relayer with 0.4.0's options delivered nothing. 0.4.0 delivered in each case.
- **Cause.** `Budget` threw on each failure of its file, although its values in memory bound the process.
- **Fix.** It logs a warning, continues from memory, and writes the file again with each new value.
- **Cost.** While the file is unusable, a restart renews the budget, as in 0.4.0.
- **Tests.** `ethereum/test/messages.test.ts`: "delivers within its budget if the state directory is unusable", "replaces a corrupt budget file ...".
