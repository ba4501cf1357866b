# An erased state directory renewed the relayer's budget

- **Found by** [a review](../reviews/0.5-connectors.md).
- **Symptom.** A relayer at its budget was restarted with an empty directory, and spent the budget again.
- **Cause.** An empty directory was taken for an account that had spent nothing.
- **Fix.** If the file has no values, the relayer reads the gateway's logs of the last day, and the receipts of their transactions. For each of its own, it stores the present balance plus the fees paid since.
- **Rejected, by reasoning.**

  | Option | Why not |
  | --- | --- |
  | The balance of a day ago, or a search by nonce | It needs archive state, and takes a withdrawal for a fee |
  | All blocks of a day | It is exact, but reads 7,200 full blocks on Ethereum, and 345,000 at 250 ms |
  | Charging each nonce without a log at `--max-message-gas` | Empty transfers and deployments would stop a relayer that has spent little |
  | An empty budget whenever the search fails | A relayer of 0.4.0 whose endpoint has no logs would stop at its upgrade |

- **Cost.** Until the first message, each start of an account that has sent any transaction takes two requests per 1,000 blocks, and up to four per transaction, for at most 2 minutes. Deleting the file no longer forgets the day's fees.
- **Later.** [The search ended too early, or never](new-fee-search-fails-under-rate-limit.md).
- **Open.** A reverted transaction has no log, and no standard method lists an account's transactions; that has an expected failure. The fees beyond a failed search are omitted with a warning, and those of a false empty list of logs without one.
- **Tests.** `message-budget.test.ts`. The former expected failure gave `Budget` two balances and no chain, so nothing could pass it; its replacement restarts a relayer.
  "stops at its daily budget ..." now has an account of its own, since the fees of earlier tests would exhaust its budget before the flood.
