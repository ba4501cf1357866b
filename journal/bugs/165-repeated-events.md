# ethers reported 8 deposits 36 times

- **Found by** a tester of 0.4.0, in plain use.
- **Cause.** The provider refused filters, so ethers used its polling subscriber. For a batch of final blocks, that sends concurrent `eth_getLogs` with one
  `fromBlock`. Each answer was right. The test of wallets finalized one block at a time.
- **Fix.** `filters.ts` serves log filters from verified logs. The polls of a filter are serialized, and only a successful one advances it.
  A numeric `fromBlock` yields the earlier logs, which viem expects. No filter expires with time, since ethers neither polls during a stall nor reinstalls one.
- **Rejected.** An id that encodes the filter would survive a restart, but without its position it would repeat events.
- **Cost.** The proxy now has state: its restart ended an ethers listener, until [filters were stored](new-listener-after-proxy-restart.md). Clients of several proxies need session affinity.
- **Tests.** `clients/provider/test/filters.test.ts`. `wallets.test.ts` runs each workflow on the node and on the provider, with batches of final blocks.
