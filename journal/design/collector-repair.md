# Repair by the collector, and budgets for fallbacks

## Problem

With 400 members at 100 ms rounds and a third paused, five of five runs on shared hosts went to latencies of 5 to 31 s
([regions-0.4.md](../measurements/regions-0.4.md)). A trace showed the resource: a starved host's tunnel drops above 20,000 packets per second, two to three
times its usual load, while the queueing delay stays too low for C10.

The hypothesis was that a late outcome means one slow signer, to which all other members answer with more targets. It was right, but it was one of five feedbacks. The others
appeared in the simulator's traces, counted by kind of message and half second:

1. A retry made ten higher heights join, and the second one added `f + 1` reserves to each.
2. One timeout that another member answered made every position wide, for up to 2 minutes.
3. Each rescue added a collector, and the replaced one stayed for the rest of a lease of 24 s.
4. A change of leader caused a variant, after which every collector sent every later outcome of that height to everyone.

## Designs

| design | what a member does about a late outcome |
| --- | --- |
| A, the former rules | It times out at each height, and asks about 11 more collectors. |
| B, budgets only ([patch](collector-repair-off.patch)) | Only the first height of a step times out, within a budget. Feedbacks 1 to 4 are removed. |
| **C, budgets and repair** | The same, and the collector asks the signers that it lacks and tells the others to wait (C12). |

`pelagic-simulator latency crashes --validators 31 --round-interval-ms 100`, in virtual time. Each cell is p50 / p99 in ms, by seed. The rows with hosts have
`--hosts 6 --cores 8` and 150 heights; A's ran 200 heights, and one seed.

| condition | A | B | C |
| --- | --- | --- | --- |
| `--loss-percent 3` | 344 / 505 | 343 / 482; 390 / 517 | 343 / 406; 345 / 407 |
| `--packets-per-second 3000 --steal-percent 55 --queue-ms 30 --max-stall-ms 100` | 11,169 / 13,204 | 1,149 / 3,166; 13,148 / 20,686 | 498 / 984; 450 / 722 |
| the same at 4,000 | 5,653 / 7,013 | not run | 396 / 541; 419 / 631 |
| `--packets-per-second 4000 --steal-percent 40 --max-stall-ms 500` | not run | 4,090 / 18,540; 760 / 1,342 | 617 / 1,365; 780 / 1,437, on an earlier build |

So budgets alone do not end the collapse. They bound the traffic, but a lost vote quorum blocks all of that member's higher partial signatures, and only the lowest
height is then repaired, one timeout at a time.

The other scenarios, with 31 members and one seed, before nearby members were asked early:

| scenario | A | packets per height | C | packets per height |
| --- | --- | --- | --- | --- |
| `no-faults` | 136 / 179 | 49 | 136 / 178 | 47 |
| `no-faults`, 40 on eight sites, 100 ms; floor 46 / 140 | 70 / 174 | 38 | 74 / 172 | 25 |
| `slow-collectors` | 343 / 385 | 53 | 342 / 384 | 46 |
| `equivocation` | 509 / 599 | 115 | 488 / 521 | 87 |
| `forks` | 186 / 264 | 130 | 186 / 265 | 123 |
| `crashes-and-forks` | 394 / 516 | 90 | 356 / 525 | 90 |
| `stalling-collectors`, at 500 and 100 ms | no such message | | 548 / 1,041; 476 / 695 | 221; 121 |
| `leader-crash`, 100 ms: the maximum of three seeds | 548; 600; 601 | 37 | **630; 695; 630** | 29 |
| `collector-crashes`, 100 ms: the maximum | 708 | 28 | **1,113** | 26 |

The last two rows are the price: at 100 ms only every third height has witnesses, and only one height per step times out.

On clusters, early versions of C had no collapse in any run at 400 or 1,000 members. With a third paused at 100 ms, one gave 404 / 522 with 140 messages per member and second,
against 431 / 647 with 190 to 270, on other hosts. A paused leader cost at most 582 ms.

## What each change gained

| change | by itself |
| --- | --- |
| Notices and requests | Columns B and C above. |
| Asking nearby members after `R / 4` | At 3% loss, p99 fell from 461 and 444 to 406 and 407. |
| A first version of repair and budgets, with the rest unchanged | At 2,000 packets per second, p99 fell from 4,222 to 478. With stalls of 500 ms it still reached 7,657. |
| Resignations, variants from the next step's collectors only, an exact quorum without the leader, and single copies in a queue | Together, that 7,657 became 1,539. They were not measured apart. |
| One witness per step and 250 ms | 31 packets per height and member became 27. |
| A stalled signer of 13, for 0.9 and 2.5 s | 3.0 and 2.3 times the usual messages became 1.6 and 1.5 times. |

## What failed, and wrong guesses

- **Deleting the wide period without a replacement.** Dishonest collectors can hold every lease and serve only the witnesses, so that nobody replaces them, and budgeted timeouts
  cannot keep up with 100 ms rounds. Keeping it was no option either: a member cannot tell that attack from its own packet loss. The proxy costs one target instead of eight.
  `StallingCollector` is that attack.
- **A proxy that hedged like a witness,** and was replaced by the next timeout before it had the signatures. A burst took 4.9 s against a limit of 4.
- **Timeouts of all heights at once** spent the budget on a dead collector. A burst then took 10 s.
- **A resignation stranded the heights in flight,** because a collector served only those whose newest signature named it.
- **Collectors resigned during forks,** where members name no source. Late rounds then recurred after a forced election, in 4 of 100 seeds. A ten-seed test showed it,
  and looked like the chance that it usually is. With the fix, 7 of 100 seeds have a late first election, against 5 before.
- **One witness was too few in later views.** A member that had not seen the fork sent its votes only to a dishonest standing collector and the witness, and a round took 2.2 s.
  Two witnesses had only made that rarer. Every view above 0 is now wide.
- **Letting a notice switch off the second source** would let a liar hold every step just below its timeout. The threshold rose to `0.8 R` instead, since real steps take about `0.6 R`.
- **Ending a position's width when a usual collector answers** would let a liar gain `2 R` in each of three steps, which exceeds P6.
- **Letting the source's notice postpone the reserves** fails if the source lies and the backups are paused. Only the backups' notices do so.

## Remaining distance

- With loss, a member sends 27 packets per height: two copies of ten signatures, and its share of the outcomes. Second copies are half of that. Without them, 41% of a
  collector's steps at 400 members and 0.2% loss would need a repair.
- A coalition that claims the lead and equivocates still costs about 150 ms at the median. On a cluster it held the median at 700 to 750 ms for its first 45 s, and at 420 afterward. [dishonest-collectors.md](dishonest-collectors.md) has the
  cause and the fix.
- Members send to a dead collector until its lease ends, for up to 24 s.
- Overload seed 1733 has 16 members on one site, four per link of under 1 Mbit/s. About 3% of its heights exceed 2 s, at the start of each ceremony, where witnesses become collectors and
  the signatures grow 2.5 times. Two changes were tried on it, over about 950 heights. Without the early requests, 30 were late. With a witness that waits at least C12's delay while its neighbor
  works, 20 were, and with both, 10. Neither is in the product: both would have to be limited to steps without a distant collector, and have run on no other seed.
