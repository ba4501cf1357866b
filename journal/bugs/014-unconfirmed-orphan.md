# The adapter had an orphan certified

- **Found by** a model testing the connectors.
- **Symptom.** With `--confirmations 2` behind a load balancer, one backend lagged on an orphan of depth 1. The orphan was certified,
  and certification stopped with `chain_diverged`.
- **Cause.** The adapter read `latest`, and then the confirmed height by number. The two replies came from different forks. The
  window of a long backlog was also read by number, with `safe` and `finalized` too.
- **Fix.** `Chain.limitHeight` follows parent hashes from the head. [Header ancestry](../design/header-ancestry.md) has the options.
- **Test.** Both tests of `ethereum/test/chain.test.ts`.
- **Cost.** After a start, every header above the final height is read before the first submission, and meanwhile the adapter reports
  `headers_loading`. A backlog above 16,384 blocks takes up to two requests per block instead of one.
