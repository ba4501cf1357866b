# An ethers listener stops after a proxy's restart (open)

- **Found by** the tester of [the fix of 165](165-repeated-events.md), which caused it. Its author had documented it.
- **Symptom.** After a restart, `contract.on` gets no further event. With `eth_newFilter` refused, as in 0.4.0, it gets them.
- **Cause.** Filters live in one process, and ethers only logs an unknown filter. It does the same after a node's restart.
- **Options.** An id can carry the criteria, but not what the client has received. Resuming at the first height would repeat events, and at the latest one would lose some without an error.
  Storing each poll's height would need `--state-directory`, a new stored format and a write per poll, and would not help several proxies. It was not built, and is the fix left to try.
  Undoing 165 would repeat events in plain use, which is worse.
- **Test.** `filters.test.ts`: "a filter of a restarted proxy ...", expected to fail.
