# The tail with exactly a quorum

## Where the time goes

400 members at 100 ms with a third paused, on 24 shared hosts, at 27a766a0. These are the mean critical paths of heights 200 to 599, before the handoff: 467 ms, of which the network has 304.

| ms above the network | on the way to it | inside it |
| --- | --- | --- |
| the last voter | 17 | 3 |
| the collectors of the votes | 9 | 15 |
| the last signer, with two syncs | 17 | 32 |
| the collector of the partial signatures | 5 | 1 |
| the last signer of the receipt, with one sync | 19 | 22 |
| its collector | 6 | 1 |
| the client's validator | 5 | 1 |

The three last members have 110 of these 153 ms. Three hosts, which lost 43 to 52% of their time to other guests, sent 66% of the last votes and 63% of the last receipts. The second sync costs about 10 ms.

The simulator agrees, before the fix of the next section. `latency crashes --validators 49 --round-interval-ms 100 --hosts 6 --cores 8 --max-stall-ms 150`, p50 / p99 in ms by seed; 0.57% loses as many pairs of copies as 0.2% does at 400:

| | no loss | 0.57% |
| --- | --- | --- |
| no stalls | 344 / 356; 352 / 356; 354 / 366 | 344 / 358; **423 / 459**; 354 / 415 |
| `--steal-percent 50` | 395 / 606; 389 / 568; 396 / 590 | 396 / 598; 397 / 580; 395 / 558 |

With stalls, loss adds nothing. Each step needs every member, so no choice of collectors hides a stalled signer.

## A stopped collector stayed a source

The bold cell has no stalls, and its median should have been 344. A member names the collector that delivered last, and the nearest one. After the pause, the nearest was a stopped one whose lease ran for up to 24 s more.
Such a member never asked the successor. It got each outcome from another region, or from the next step's repair, which also kept it from timing out. One such member delays every height by up to 110 ms.

| rule; six seeds without stalls, at 0.57% | p99 |
| --- | --- |
| The nearest by round trip | 414; 413; 359; 350; 350; 466 |
| The nearby one that announced last, if the deliverer is distant | 414; 350; 359; 350; 350; 466 |
| **The same also if the deliverer is no standing collector** | 361; 350; 359; 350; 350; 360 |

The first version missed that a repair makes its sender the deliverer. Members with a nearby source keep the order by round trip, since renewals would otherwise change their second source every few seconds on sites with several near collectors.

## What failed

The hosts have `--packets-per-second 6000 --queue-ms 50 --steal-percent 50`, and the loss is 1.6%.

| change | p50 / p99 by seed |
| --- | --- |
| None | 443 / 727; 489 / 774; 499 / 828 |
| Every collector's first request carries the preceding outcome ([patch](exact-quorum-tail-early-outcome.patch)) | 459 / 756; 496 / 1,423; 435 / 721 |
| Always two sources | 465 / 791; 497 / 1,188; 467 / 713 |

Wrong guess: that a lost outcome waits for a timeout. The next step's collector sends it after `R / 4` to a nearby member (C12). Only a lost final certificate waits, and delays that member alone.

Not built: a lock that is reserved with the vote, like S17's vote, would take both syncs off the partial signature's path. But after a crash the member must assume a lock that has no quorum, which S3 never releases.
At a fork, such locks on two blocks can stop the height for good.
