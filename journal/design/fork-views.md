# Views that decide an attacked fork

## Problem

Version 0.2 decided a fork by voting for the lowest block in view 1, and with a new random proposer in each later view.
A review by a model found two attacks, each with a fork in every third round and `f` members that withhold their votes.

- **Late locks.** The coalition completes a view's vote quorum, and shows it to one member just before the view ends.
  That member locks, and the next view lacks its vote.
- **A private sibling.** The producer gives one member a lower block that never spreads. No validator is dishonest.

Unless stated, times are virtual, with model arithmetic and free computation, over 12 seeds of 120 rounds. A round lasts
until every correct member serves it or a later one. Cells are p50 / p99 / maximum in ms, and the rounds above 2 s.
The ignored test `print_fork_latencies` reproduces them.

| attack, 31 members | 0.2 | prototype |
| --- | --- | --- |
| late locks, 80 ms one way | 5,990 / 37,990 / 44,490; 77% | 610 / 996 / 2,118; 0.07% |
| late locks, three regions | 1,452 / 14,892 / 21,440; 39% | 484 / 908 / 1,980; 0 |
| private sibling, three regions | 9,174 / 19,764 / 20,956; 99% | 724 / 1,302 / 1,402; 0 |
| the same with 400 members, one seed of 45 rounds | 4,622 / 7,078 / 7,078; 96% | 688 / 1,252 / 1,252; 0 |

## Options

| option | result |
| --- | --- |
| Provable splits | By analysis, one dissenter proves nothing, and the coalition can forge "q votes without a quorum" at every height. |
| Prefer the value with `f + 1` votes | By analysis, double votes give two values that many. |
| Unlock on `q` statements | By analysis, one late lock and a silent coalition leave `q - 1`. It also changes S3. |
| A common coin, or only waiting for locks | By analysis, each view of each fork still fails with probability 1/2, or 1/3. |
| An incumbent proposer; plain timeouts, and candidate lists sent to it | Private blocks without a common one removed a correct incumbent: 31% late (16 members, 110 ms). |
| **An incumbent; each timeout names a value** | 1.7% late in that experiment. |
| Without the immediate timeout after a change of branch | Consecutive forks paid `vote_timeout` serially, and latency grew to 35 s. |
| 8 proposers instead of 12 | One seed in 60 lost view 1 to a silent coalition. |
| A longer view 1 for an elected proposer | By analysis, a dishonest incumbent yields to an accomplice and gets the longer timer without risk. |
| Votes only for own blocks and vote quorums | A sibling that stays at `f + 1` correct members made 89% late, up to 23 s. |
| **A timeout quorum also justifies a vote** | 0.9% of the final blocks late. It proves the same `f + 1` submissions, and removes an assumption on how fast siblings spread. |
| **S4 accepts a parent locked in view 1** | The explorer passes 13,447,245 states, and finds two certificates if view 2 is accepted too. |
| Any timeout quorum's value | Reordered timeouts chose either block, so correct proposers could differ. The lowest value now replaces a higher one. |
| An election of 1.5 round trips for everyone | A first fork on 5 ms links took 360 ms. A member's own prepare shortens it to one round trip. |

## The proposer's wait

The simulator showed little cost for unattacked forks: p99 952 against 892 ms. That was misleading, because the
percentile hid the median fork. With 400 processes in three regions and 267 alive, a fork outside the handoff took about
1,030 ms, against about 780 for 0.2 on the same hosts. The difference is the 235 ms in which a proposer collects locks.

| option | result |
| --- | --- |
| Propose once all `n` members have answered | Built and removed: one crashed member disables it. |
| Wait only for the members that are present | By calculation it saves 15 to 75 ms, since the round trip remains. |
| **The incumbent waits only for an hour after a late quorum or a failed view** | Private sibling, silent coalition, 16 members: p50 728 to 496 ms. No strategy's count of late rounds rose. A coalition gains one failed view per hour. |

Each member also answered about 12 prepares with a view entry. It now does so only if it has a vote quorum to report.
Letting only the lowest ticket propose was tried too, and removed: late rounds under failing proposers rose from 10 to 22 of 1,440.

## Result

Sixteen members in three regions, with a private sibling unless stated.

| coalition | latency |
| --- | --- |
| silent | 496 / 1,244 / 1,314; 0 |
| the worst of 30 strategies: a late timeout quorum and failing proposers | 584 / 1,646 / 3,036; 0.8% |
| the slowest incumbent that stays | 552 / 1,548 / 1,596; 0 |
| late locks and failing proposers, 10 members, 6 seeds of 7,200 rounds | 550 / 1,106 / 1,992; 0 |
| the same, failing only where its own tickets make re-election likely | 552 / 1,406 / 3,004; 48 rounds, all in one seed (0.7%) |
| late locks and failing proposers, a fork in every round | 1,054 / 1,722 / 3,906; 0.9% |
| the same in every third round, 110 ms one way everywhere | 998 / 2,176 / 3,610; **1.04%** |
| the same in three regions, with 2% loss on streams | 774 / 2,106 / 3,424; **1.2%** |
| the first fork alone, 31 members, 110 ms, 60 seeds | 1,390 / 5,298 / 5,298; **33%** |

Of 102,363 heights in 3,000 seeds of the `latency` attack, 3 exceeded 2 s.

## Limits

- The bound is amortized. The first election is dishonest with probability 1/3, which dominates runs of 120 rounds.
- A restarted member or a joiner has no incumbent, and can give the coalition one more election.
- The coalition knows its own tickets. A threshold coin would remove that advantage, for one more step per election.
- If the chain extends the losing block until it sees a certificate, a decision after 1 s orphans two rounds. With `f + 1`
  holders of the sibling, up to 29% of the rounds then waited more than 2 s for a successor, while that strategy's final
  blocks all took under 1.6 s. P6 counts the final blocks.

## Unattacked forks with exactly a quorum

On a cluster, `forks` had a p99 of 820 ms. A trace showed that only the leader combined the votes of view 1, so that step crossed regions twice. An exact quorum has one bitmap in any view, so every standing collector now combines it.

`pelagic-simulator latency crashes-and-forks`, p99 in ms by seed. Four steps take 440. The last two columns have 100 members on 6 hosts of 10,000 packets per second, with `--steal-percent 20 --max-stall-ms 40 --loss-percent 0.8`.

| rule | 49 members | on those hosts | packets per height there |
| --- | --- | --- | --- |
| The leader alone | 526; 529 | 742; 694; 709 | 108–132 |
| **Every standing collector** | 479; 486 | 626; 629; 615 | 88–118 |
| That, and second copies of a wide position's signatures only to four targets | | 617; 658; 684 | 86–117 |
| That, and none of a later view's outcomes ([patch](fork-views-copies.patch)) | | 606; 617; 611 | 72–77 |

With 400 members on 24 hosts, the last row gave 624 against 627, so it is not in the product. Keeping a fork narrow until a timeout was not built: it adds that timeout to attacked forks, which are near 2 s already.

## Attempts to shorten a forced election

`print_fork_latencies` with late locks, 10 members, 110 ms one way, the first fork alone and 40 seeds. Cells are the maximum in ms, and the late seeds. The [patch](fork-views-election.patch) has all variants.

| rule | correct proposers | failing ones | equivocating ones |
| --- | --- | --- | --- |
| **The product** | 1,570; 0 | 1,718; 0 | 2,448; 2 |
| A later view lasts `2.5 D` instead of `3.5 D` | 1,570; 0 | 1,738; 0 | 2,218; 2 |
| A member that cannot follow the proposer times out at once | 1,570; 0 | 1,718; 0 | 2,448; 2 |
| No optimistic view | 1,140; 0 | 2,062; 2 | 2,828; 2 |
| That, with `2.5 D` | 1,140; 0 | 2,052; 2 | 2,598; 2 |

None is in the product. A view needs `1.5 D` for its election and about `D` for its votes, so `2.5 D` leaves a correct one no margin, and still misses. An early timeout does nothing, since the quorum needs the members that did follow.
Even if one lost view fitted, two are lost in a ninth of the elections. Without the optimistic view, dishonest proposers cost more; that was not traced.

## A second attempt

31 members, 110 ms one way, late locks and equivocating proposers, the first fork alone and 80 seeds. The [patch](fork-views-entry-quorum.patch) has both rules and the stronger script.

| rule | late seeds | maximum, ms |
| --- | --- | --- |
| **The product** | 23 | 3,894 |
| A later view lasts `3 D` | 23 | 3,894 |
| Refuse a proposal against the highest vote quorum held on entry, unless it brings a higher one | 23 | 2,902 |
| That, against proposers that attach the preceding view's hidden quorum | 23 | 2,902 |

Neither is in the product. The late seeds are the elections that the coalition wins. The second rule shortens only this script, which reveals each hidden quorum before its proposer could use it.
By analysis, a coalition that keeps it splits every view that it wins:

- Among `2 f + 1` correct votes for two values, one value has `f + 1`. So each split view leaves the coalition a hidden quorum, which a member must respect when it is shown.
- Any deadline for showing it can be met at some members only. So an arbiter must decide, and a random one is dishonest a third of the time. A coin on the value fails half of the time. A coin on the deadline fails
  in `3 d` of its range, for a message delay `d`, so it needs a second to match the arbiter.
- One lost view cannot fit in 2 s at `d` = 110 ms. Even without any wait for locks or any margin it takes `18 d`: 2 each for view 0, the hidden quorum's relay and view 1's timeouts, 5 for the lost view, 3 for the next, and 4 for the certificate and its receipt.

So the number of lost views is geometric in every design that we found. The longest seen was six, in 8.3 s.
