# Messages stopped for good

- **Found by** a model testing the Ethereum connectors of 0.4.0. The last row was known from the journal.

| Symptom | Cause | Fix | Test in `ethereum/test/` |
| --- | --- | --- | --- |
| After 300 pruned blocks, no new message arrived in 900 s | Expired deferrals refilled the one window | Deferred nonces have their own window, and a step stops loading at its first failure. The new message now arrives after 30 s | `message-queue` |
| A node's fee cap refused a batch forever | Nothing shrank a batch or lowered a bid | Any failure halves the batch, and a single message is deferred. A refused highest bid starts again at the market's fee | `message-isolation`: "delivers past a message ..."; `transaction-sender`: "returns to the market's fee ..." |
| A batch needed an empty block | The gas limit was capped at the block's | At 7/8 of it, and a timeout halves the batch | `message-isolation`: "leaves room ..." |
| One false `nextNonce()` started an endless scan | No bound | A scan ends after 65,536 pending nonces | `message-queue`, `relayer-false-replies` |
| A message below `first_height` was never delivered | Its block has no certificate | Its segment ends at `first_height` | `message-isolation`: "... below the anchor's first height" |
| One false block gas limit skipped messages until a restart; one false balance paused them for a day (leads) | Both were kept | The message is only deferred; the balance is read twice | `relayer-false-replies` |
| A source server that had stopped left the relayer ready (lead) | Nothing compared its height | `rpc_failed` after `--stall-timeout-ms` | `message-isolation`: "reports a source server ..." |
| A failed delivery was never retried, although anyone can cause one from inside a reentrancy guard | By design | `retrier.ts` scans the statuses, and sends a retry whose estimate succeeds | `message-isolation`: "retries a failed message ..." |

- **Cost.** An idle relayer makes about three more requests per second. After an outage, batches grow back by 25% each. The pending gauge stops at about 65,536.
  On chains with blocks below 19.2 million gas, the largest message is an eighth smaller.
- **Not changed.** No contract. `repeatMessage` still compares 27 bytes of a hash (2^108 for a collision), and a gateway has no pause.
  A message more than about 50 blocks below `first_height` exceeds the default `--max-message-gas`, and needs `repeatMessage`.
