# The adapter had a hash certified that only `newHeads` had

- **Found by** a tester of 0.4.0, from reports on Cronos, ZetaChain and cosmos/evm.
- **Symptom.** Height 1 got a certificate for a hash that is no block, and the chain halted. With `--confirmations safe`, a silent subscription was never noticed.
- **Cause.** A notification was cached as a header, and submitted without a read. The subscription was compared with a latest height that only
  reads of `latest` recorded, and notifications lowered.
- **Fix.** A notification only starts a read of `latest`. The head follower compares the subscription with its own reads, and polls after a second
  without a notification. The shared latest height is deleted.
- **The same kind.** One false header stayed in the cache, and one false registration for the process's life.
  [A reply is a hint](../design/reply-is-a-hint.md) lists every value.
- **Cost.** One more round trip to the chain node per block, one `eth_blockNumber` per idle second, and twice the calls to the staking contract.
  From block to submission at p50, in three runs on busy cores against the earlier table: 6 to 19 ms instead of 3 to 6 with a local node, and **366 to 415 ms instead of 66 to 68** with
  100 ms blocks and a node 120 ms away, because the reads are sequential. [Overlapping reads](../design/overlapping-head-reads.md) have since halved that.
- **Tests.** `adapter.test.ts`: "submits no hash that only a notification has", "replaces a silent subscription ...". `block-submitter.test.ts`:
  "... after any one false header". `staking.test.ts`: "keeps no registration from one false reply".
