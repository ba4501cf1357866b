# A restarted adapter submitted nothing if its chain node lacked one old block

- **Found by** a model testing the clients and connectors.
- **Symptom.** With `--round-clock`, two of four chain nodes had only their last 100 blocks, as after a state sync. Their adapters restarted, and finality stopped.
- **Cause.** The fix of bug 82 reads the first block of the current run of rounds, and assumed that a chain node keeps 8,192 blocks.
- **Fix.** If that request fails while the chain node serves the final block, the adapter submits. It repeats the request in the background every 10 s, so
  a transient failure only postpones the check of the clock.
- **Test.** "submits while the chain node lacks the block that confirms the clock, and checks it later", in `ethereum/test/block-submitter.test.ts`.
- **Cost.** Without that block, only `finality_stalled` reports a late clock. The first failed request delays a start by 1.1 s.
