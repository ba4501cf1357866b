# An ethers listener stops after a proxy's restart

- **Found by** the tester of [the fix of 165](165-repeated-events.md), which caused it. Its author had documented it.
- **Symptom.** After a restart, `contract.on` gets no further event. With `eth_newFilter` refused, as in 0.4.0, it gets them.
- **Cause.** Filters lived in one process, and ethers only logs an unknown filter. A poll also consumed its logs if the client left during another call of the same batch.
- **Fix.** The proxy [stores each filter](../design/stored-filters.md), by default, and moves it only once the response is sent.
- **Cost.** Two synced writes per poll with logs, and one per 64 blocks without. A stop waits up to 5 s for responses with logs.
- **Tests.** `ethereum/test/proxy-filters.test.ts`, and "a stored filter continues ..." in `filters.test.ts`, which replaces the expected failure.
