# Overlapping reads of the head

**Problem.** Since [bug 163](../bugs/163-notification-hash.md), a notification only starts a read of `latest`. The reads were sequential. With a round trip above the block
time, each read skipped a block, whose header took a second round trip, during which no head was read.

**Limit.** Half a round trip for the notification, and one for the read: 180 ms with a node 120 ms away.

| Option | Verdict |
| --- | --- |
| Trust a notification whose hash is that of its RLP header | Unsafe: that is the wrong hash where the block's is the consensus engine's |
| Trust the subscription after some confirmed heads | It would restore 67 ms. But one differing hash, which every operator gets alike, halts the chain for good |
| Read each notified height by number | Not built. The same limit, but a notification would choose the block, and a shared request could predate a reorganization |
| Read `latest` at each notification, up to 8 at once (chosen) | No new trust. A reply is dropped if a later read has been answered, and reads no longer wait for the submitter |

`ethereum/bench/adapter.ts 100 120 websocket`, alternately, on three cores of a busy machine, without the idle phase:

| Reads | p50, ms | p99, ms | JSON-RPC calls/s | Percent of a core |
| --- | --- | --- | --- | --- |
| Sequential | 389, 387, 385 | 557, 545, 532 | 36 to 37 | 18, 15, 12 |
| Overlapping | 188, 195, 191 | 203, 232, 216 | 11 | 7, 11, 9 |

One run each at other round trips gave p50 and p99 of 16 and 39 ms locally, 171 and 213 ms at 100 ms, and 281 and 563 ms at 180 ms. The last had 15 calls/s, presumably
because some reads skipped a block, which is then read by hash. Polling without a subscription stays sequential.

**Test.** `adapter.test.ts`: "reads each notified head without waiting for earlier reads ...".
