# Dishonest standing collectors

## Problem

On a cluster, 133 dishonest members of 400 held the median at 700 to 750 ms for 45 s ([regions-0.4.md](../measurements/regions-0.4.md)). The simulator's `equivocation` had
not shown why, since its coalition shares keys and has no delays. `independent-equivocation` is the testbed's behavior. Its traces showed three causes:

1. **The coalition took the table of leases.** A member kept the first 12, and every dishonest collector of the first, wide heights announced one. A correct witness could then not enter.
   Each height waited for the hedging delay and a variant. With 400 members, the first ten heights took 630 to 1,190 ms, and the later ones about 470.
2. **With a free slot, no witness saw a reason to enter.** A nearby collector that is 110 ms late is within the wait of C5.
3. **A member kept its slow source.** A correct collector had the quorum at 82 ms, but served only those who named it. The others waited until 229 ms.

The cluster's run was not traced, so what ended its slow phase is a guess: a correct collector that takes the lead gets the last slot.

## Options

| option | result |
| --- | --- |
| Replace the lease that delivers least | By analysis: a collector needs every correct member's signature, and only its own region sees it deliver. |
| Admit only witnesses, and replace the oldest lease | By calculation, dishonest witnesses evict a correct collector every 36 heights, and its region waits about 5 for the next. |
| Make positions wide while the table is full | Not built. Rotating collectors do not know that the quorum is exact, so they wait `T`. |
| Preferred members that stay while the table is full | By analysis, eight of them and four needed collectors would keep an honest table full for good. |
| Trials in a full table only | With 100 members, p50 fell from 529 to 348–387. A table of 7 to 11 leases stayed at 526. |
| Always serve the nearby members unasked | It fixed cause 3, but added up to 3 packets per height on eight sites without any fault. |
| **Trials and unasked service, in a full table or while variants recur (C15)** | Below. Without either sign, nothing changes. |

`pelagic-simulator latency`, p50 / p99 in ms by seed, and packets per height and member. The floor is 330.

| scenario | before | packets | C15 | packets |
| --- | --- | --- | --- | --- |
| `independent-equivocation`, 100 members | 529 / 572; 529 / 563; 528 / 563 | 68–71 | 346 / 363; 347 / 401; 346 / 352 | 80–81 |
| the same with 400, one seed | 473 / 587 | 84 | 361 / 430 | 81 |
| `equivocation`, 22 members, 6 heights | 368 / 515; 343 / 358; 487 / 528 | 68–69 | 343 / 356; 352 / 358; 350 / 359 | 68–75 |
| `stalling-collectors`, 49 members; one seed before | 716 / 1,042 | 336 | 574 / 666; 343 / 888; 465 / 659 | 212–247 |

The first five heights of an attack are as slow as before. The preferred members are public, so a coalition that holds or stops all eight of a step gets the former latency.
So does one that stays within `T` without a full table or variants.

## Joiners

In seed 3010519, the first height of an epoch took 2.2 s. Its quorum needed a joiner, which lacked the preceding certificate: only standing collectors sent it those, both were dishonest, and a joiner
has no timeout. The ranked collectors of a handoff height now send it too.

## One dishonest source

In 0.3.0 a member had three sources, so one collector could cost only the hedging delay. With one source it can cost a timeout in each step. `stalling-collectors` was changed to have one dishonest member of 49, and 15
stopped ones. Without it, a height takes 345 ms. The last column is the honest `crashes` at 100 ms on stalling hosts, as in [exact-quorum-tail.md](exact-quorum-tail.md).

| design | p50 / p99 / maximum, by seed | packets there |
| --- | --- | --- |
| **One source** | 448 / 735 / 898; 519 / 793 / 1,042; 620 / 903 / 1,043 | 28–32 |
| Avoid a source for 24 s after its timeout | 406 / 734 / 905; 466 / 733 / 795; 604 / 861 / 1,043 | 28–31 |
| Add a second source for 24 s once one has withheld an outcome | 444 / 806 / 1,042; 370 / 408 / 409; 353 / 369 / 371 | 30–32 |
| Always two sources | 515 / 856 / 907; 354 / 466 / 820; 428 / 743 / 778 | 32–36 |

None restored the bound, so 0.4.0 had none of them. The first fails because the next step's repair rescues a member before its timeout, so the source is never blamed.
The second helps against this behavior, but a source can starve another member at each height, and with exactly `q` members each one delays all. Why two sources leave maxima of 900 ms was not traced.
By calculation, three sources would add about 12 packets to a height's 27.

## Suspects

The third design above was nearly right. It forgot after 24 s, gathered no evidence in a lag, and found no second source where the liars held every lease. Cells are the p99 in ms of six seeds, in three regions
with 0.2% loss, from 5 s after the attack's start. *One* is one liar of 49 members with 15 stopped, whose floor is 330. *Two* is two of seven that delay each outcome by 450 ms, at 20 ms rounds.

| rule | one | two |
| --- | --- | --- |
| None | 772–1,031 | 135; 417; 2,152–3,467 in four |
| Every first request of a repair carries the preceding outcome; three seeds | 652–954 | |
| Always two sources; three seeds | 359–505 | |
| A suspect is never the only source, for 10 minutes | 350–451 | 135; 2,168–3,446 in five |
| That, and a witness replaces suspects | 349–359 | 135–457; 2,196 in one |
| **That, and the deadline counts the round trip from the signature, not from the first copy** | | 136–670 |

On one site, *two* fell from 283–940 to 16–155 with the fifth row. Four liars of 13 at 100 ms fell from 751–853 to 345–514. In the model build, `collectors_that_falsely_wait_…` failed 3 of 10 runs and now 0 of 11,
and `burst_of_forks_drains_…` 11 of 12 and now 1 of 12.

**Cost.** None without faults, whereas two sources add 5 packets to 40. A correct collector that stalls is replaced too. With `latency crashes --validators 49 --hosts 24 --steal-percent 30 --max-stall-ms 300`, the fifth row
changed 573–586 / 922–984 with 42 packets to 563–581 / 898–935 with 42 to 43.

**Limits.** A liar can still delay each member once per 10 minutes, so one that picks a new victim at each height keeps about a tenth of the heights slow, at up to 1,043 ms. That is calculated, not scripted.
An attack that begins before any correct member has a lease lasts some seconds, since each member needs its own evidence.

With witnesses only every 250 ms, the first 6 s of *two* had maxima of 1,849, 2,817 and 2,464 ms. Letting that rank announce at every height made them 1,591, 1,115 and 1,113, and is in the product. One of 16 further seeds still took 2,795.
Halving the deadline gave 1,564, 1,007 and 787, but would suspect more correct collectors, and was not measured on stalling hosts.

*Two* on processes, with three seeds on three shared cores. Cells are the p99 from the tenth second, and the maximum of the whole run.

| build | runs at once | p99 | maximum |
| --- | --- | --- | --- |
| 68e770c7 | two | 3,922; 1,419; 4,479 | 5,057; 3,999; 4,625 |
| Suspects, with witnesses only | two | 767; 1,037; 1,053 | 3,890; 2,778; 3,806 |
| **The product** | one | 614; 571; 630 | 2,417; 1,489; 1,441 |
| The product | three | 16,221; 14,616; 14,060 | 16,305; 14,779; 15,074 |

The last row probably lacked processor time, and an overloaded member suspects nobody. It was not traced, and has no control without the attack. Two further runs of 68e770c7 had p99s of 7,883 and 1,024.
