# A primary that announces false deadlocks

The primary can end views 0 and 1 of a block by sending its own timeout to everyone
([deadlocked-views.md](deadlocked-views.md)), and no dishonest behavior exercised that. `false_deadlocks` does. It is
not in the list that seeds and `mixed` draw from, because one more entry would change every existing workload.

The simulator tests give the first `f` terms to dishonest members, at 4 and 10 validators, with message delays of up to
5 or 60 ms. The primary announces, and the others either announce too or are silent. Latency runs from a round's start
until every honest validator has published the height, in virtual time. The limit is 2 s for every height, which is
stricter than P6's p99. The tests' seeds, 0 to 5, were fixed before the first run. P1 held in every run.

## An announcement before the block exists

Storing a certificate reserves the instance of its child, and an existing instance was all that joining required. A
primary that announced the child at once moved everyone to view 1 with nothing to vote for. If the chain then paused,
the timers kept running with no further dishonest message: view 4 and term 11 within 10 s. The next block met two
silent primaries under the grown backoff, and took **2.82 s** (seed 4, 5 ms).

The fix is to join only in an instance in which the validator has already acted. In a real deadlock `q` members have
acted, so `f + 1` honest ones join and the rest follow them. With only that condition added, the same case stayed
under 1 s on seeds 0 to 23.

A wrong guess: that a primary could create instances on invented parents, and so inflate memory and the step timeout.
Those were already ignored, and a test now checks it.

## A term that ends early, before silent primaries

Ending view 1 costs the primary its term. The worst height, with the fix above and two silent successors at 10
validators:

| first primary | 5 ms; seeds 4, 10, 16, 22 | 60 ms; seeds 5, 11, 17, 23 |
| --- | --- | --- |
| announces every view | 1.71, 1.70, 1.58, 1.58 s | under 1, **2.05**, 1.87, 1.82 s |
| the same, with forks in half of the rounds | 1.71, 1.58, 1.56, 1.70 s | 1.83, **2.08**, 1.86, 1.88 s |
| announces view 0 only | under 1, 1.71, 1.56, 1.03 s | 1.84, **2.01**, 1.88, 1.87 s |
| falls silent, as a control | 0.64, 0.63, 0.63, 0.63 s | 1.04, 1.43, 1.26, 1.99 s |

Without silent successors, every height on seeds 0 to 23 took under 1 s. Seed 11's 2.05 s, from its trace:

| time | event |
| --- | --- |
| 0.21 s | Views 0 and 1 have ended, and term 1 starts. |
| 0.50 s | The first demotion of term 1, after one step timeout. Term 2 starts at 0.64 s. |
| 1.45 s | The first demotion of term 2, 0.81 s into it. |
| 1.78 s | The honest leader of term 3 proposes. |
| 2.05 s | Every honest validator has published the height. |

The 0.81 s fits the retry timer. A new term restarts it but keeps its expiry count, which doubles a step timeout of
about 0.27 s, and three heights in flight multiply that by 1.5. Demoting at the term's minimum duration, two step
timeouts, would save about 0.27 s. That was not tried; the next section has the fix that was.

## Frequent forks, then consecutive faulty primaries

After c4adf31, the test with forks failed: height 41 of seed 5 took **5.93 s**. Forks slow the heights of honest
primaries too, so the terms kept advancing until the order returned to the dishonest members. The two silent terms then
lasted 2.7 and 2.5 s. A survey showed that neither that commit nor the announcements were the cause. d406674 demotes a
new primary that sends nothing after one step timeout, without the doubling for short terms, and the test passes
unchanged.

The survey ran seeds 0 to 23 for 50 heights each, with 10 validators, delays of up to 60 ms, and forks in half of the
rounds. Each cell has the number of seeds with a height above 2 s, and the worst height.

| first three primaries | before c4adf31, with the first fix | c4adf31 | 7e05829, with d406674 | the same without forks |
| --- | --- | --- | --- | --- |
| one announces every view, two are silent | 9; 9.51 s | 11; 6.85 s | 1; 2.76 s | 0 |
| one works, two are silent | 6; 3.01 s | 5; 3.01 s | 0 | 0 |
| all are silent | 24; 12.11 s | 22; 11.44 s | 17; 3.37 s | 0 |
| all send only aggregates of demotions, which include their term's proof | not run | not run | **22; 11.33 s** | 3; 2.33 s |

The last row is an open miss: any message from a new primary cancels the shorter timeout, so one that stalls on purpose
still gets the full backoff. It was not measured at 400 validators, where the order repeats far less often.

## Forks that demote honest primaries

A fork's view change counted as a slow height. That demoted honest primaries, grew the slack each time, and brought the
faulty ones back under longer timeouts. The same survey, with forks:

| first three primaries | 7e05829 | a fork's height does not count | also a fixed 200 ms per short term instead of the doubling (b0eb7bb) |
| --- | --- | --- | --- |
| one announces, two are silent | 1; 2.76 s; 8 terms | 1; 2.16 s; 3 terms | 1; 2.16 s |
| all are silent | 17; 3.37 s; 13 terms | 5; 2.41 s; 6 terms | 5; 3.11 s |
| all stall | 22; 11.33 s; 11 terms | 22; 5.36 s; 6 terms | 19; 4.07 s |

The first change stayed. The second was removed, because it also demoted the honest successor, which needs several steps
for the fork. Neither changes the worst heights without forks.

[failover-timers.md](failover-timers.md) lowers these figures further. What remains is mostly the first height, when a fork needs a leader and the next three are all faulty. Each costs a timeout.
Removing that needs a view change without a leader, which was not built.
