# Sources, deputies and the cost of a round

## Problem

A round cost 9.8 core-ms against 7.9 for 0.2, and `steady-loss` missed its p99 by 80 ms. A profile with frame pointers
put only 12% of a validator's time in curve arithmetic. The rest followed packets and wake-ups with cold caches. Each member
got every outcome eleven times.

The latency per height showed a second cause: about 8% of the heights took 80 ms longer. With 133 absent, a region has none
of ten random collectors with probability (7/9)^10 = 8%.

## Runs

Each row is one run of `regions/steady-loss` on the same 24 hosts. Latency is p50 / p99 in ms during the pause.

| build | loss | latency | core-ms | KiB sent |
| --- | --- | --- | --- | --- |
| 8bdcc21 | none | 415 / 547 | 9.9 | 40 |
| three sources (C11), with frame pointers; * | none | 435 / 574 | 9.1 | 26 |
| deputies too (C12); * | none | 436 / 500 | 9.1 | 29 |
| 8 ranks, second copies to 4 targets, hashed peer lookups; * | 0.2% | 394 / 464 | 8.2 | 29 |
| 0.2; * | 0.2% | 568 / 781 | 7.3 | 39 |
| **the fourth row again** | 0.2% | 394 / 456 | 8.2 | 29 |
| that with every collector as a source | 0.2% | 397 / 457 | 9.2 | 46 |
| that with 2 probes per second, and unpaced broadcasts; not kept | 0.2% | 394 / 487 | 7.3 | 29 |

\* The benchmark's time synchronization had a defect, which by the fourth row made three hosts submit their blocks 35 to 70 ms late.
It first looked like a cost of C11.

Fewer probes were not kept, because a cycle over 400 peers would outlast `presence_timeout`. The testbed polls the status
of one validator per host every 20 ms, which was 1.1 of the 8.2 core-ms. The polling is unchanged, but a status request
now needs one thread switch less and no pointer per peer.

## Rejected without building

- **Only a collector that combined an outcome broadcasts it.** With exactly `q` members nearly all collectors combine.
- **Each collector serves a fixed part of the members.** With a third absent, some member of each height has no live source.
- **A member names its sources by their last probes.** A sudden pause then costs a retry. In C11 the collector judges presence by
  the signatures of the same height.
- **Skipping absent ranks.** Ten live random collectors still miss a region at 1.7% of the heights.

## The leader's location

Without faults, A and B are equally near to a quorum, but A is 60 ms nearer to C. Clients in A, B and C saw about
210 / 175 / 272 ms with the leader in B, and 172 / 208 / 241 with it in A. C6 therefore also counts the round trip to the
farthest members.

## Backlogs

The maximum of `regions/backlog`, one run each:

| build | ms |
| --- | --- |
| C11 and C12 | 2,242 |
| three times the hedging delay; some clocks were wrong | 2,309 |
| **the fourth rank replaces the leader after the vote quorum** | 1,521 |

A backlog drained at 22 heights per second. The leader's processor was inferred as the limit, from its cost of about 50 core-ms
per ordinary round.

## Connection setup on hosts of one core

With 17 validators per core, recovery took 46 s and no Open was decided by the last look, after 150 s. Accepted handshakes timed out after
their arithmetic was done, each dial made three attempts, and each address had its own name lookup. Without the first two,
recovery took 53 s. With lookups shared per host too, it took 23 s.
