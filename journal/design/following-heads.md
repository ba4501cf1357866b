# Following the chain's head

**Problem.** The adapter of 0.3.0 ran one loop every 50 ms: list the validator's blocks, read `latest`, fetch missing parents one by
one, submit, and await every reply. A model that tried it as a chain developer measured 5.7% of a core while idle. With a JSON-RPC
round trip above the block time, each step had more parents to fetch than the last, and finality stopped for good.

## Design

| Option | Verdict |
| --- | --- |
| Only `newHeads`, with a cursor | Not built. Missed notifications, reorganizations and lost disks would each need a recovery |
| Keep the loop, and wake it at each head | Not built. A head would wait for a listing, which syncs the validator's history, and for the previous replies |
| The loop once a second as a *reconciliation*, and between two of them each head sent at once (chosen) | The fast path needs no recovery: in any doubt it wakes the loop |

The fast path sends only descendants of the last reconciliation's final block, after that one's hash and round were checked.

**Parents.** A search requests the parent by hash and the heights below it by number, in parallel. The replies only fill the cache,
so parent hashes still prove the ancestry. The batch doubles from 2 to 64 while every reply links, and falls back to 2 otherwise,
which serves rate limits and backends on other forks. 127 headers take 7 round trips instead of 127.

**Polling** remains for nodes without `newHeads`. It asks `eth_blockNumber` until that changes, since a block lists all its
transactions. Asking for the next block by number would save a round trip, but a node may serve one that it has not executed yet.
A subscription that trails the reconciliation's `latest` is bypassed at once, and replaced after 10 s.

## Measurements

`ethereum/bench/adapter.ts`, three runs of each, with the three variants at once on four cores of a machine with a load of 35 to 60.
[Performance](../../docs/performance.md#adapter) has the figures of 0.4. Those of 0.3.0:

| Blocks, round trip | Block to submission, p50 | p99 | Busy | Idle | JSON-RPC calls/s, busy |
| --- | --- | --- | --- | --- | --- |
| 500 ms, local | 39 to 47 ms | 76 to 131 ms | 13% | 8.0 to 9.0% | 14 to 15 |
| 100 ms, local | 53 to 68 ms | 117 to 224 ms | 11 to 13% | 8.5 to 10% | 12 to 13 |
| 100 ms, 120 ms | 1.1 s, for the 60% that it submitted | 1.7 to 1.8 s | 3.5 to 4.3% | 4.3 to 4.7% | 7 |

In the last row the other three adapters were new ones. With four old ones, finality stops.

Each change's own gain, in single runs, as idle processor time with and without `newHeads`:

| Step | With | Without |
| --- | --- | --- |
| One reconciliation a second; polls back off to 500 ms | 0.75% | 1.25% |
| The periodic checks back off to 5 s | 0.5 to 0.6% | 0.8 to 1.1% |
| Polls back off to 1 s | the same | 0.4 to 1.0% |

A request costs about 2 ms of processor time here, since its code is cold. The floor of the latency is one notification and one
request, about 1 ms on an idle machine. Polling a slow server costs 3.7 round trips, because the next poll waits for the missing
parents. Overlapping them was not built: `newHeads` needs half a round trip.

## Wrong guesses

- After the second step, a window of 20 s showed 1.15% with almost no requests. A window of 60 s showed half of that. The likely
  cause is the garbage collection that V8 runs once when a process becomes idle.
- `process.exit` in a signal handler again hung on a full log pipe, as in 0.2. The logger flushes at the exit, so the handler now
  destroys it first.
