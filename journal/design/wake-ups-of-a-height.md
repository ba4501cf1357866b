# The wake-ups of a height, and the cost of a late one

It continues [the cost of a height](cost-of-a-height.md). `scripts/measure_height_cost.py` pauses a third of a devnet, then one needed member, and counts per running member and height.
Unless a row says *idle*, the machine was shared, and identical runs differed by 20%.

## Problem

On 24 hosts, a member's main thread took 60 scheduler slices and 8 ms per height, of which the state machine took under 2. A height of a backlog was thought to cost twice a timely one.

## Roofline

| per member and timely height, 100 members | needed | 68e770c7 |
| --- | --- | --- |
| Arithmetic with IFMA; without | 0.45; 1.5 ms | the same |
| Waits of the protocol thread for a socket or timer | 4 | 18.5: about 8 are probes and answers, and the rest timers and status requests |
| Waits for the disk | 3 | 9: each commit writes the data, writes the inode and flushes |
| Wake-ups of other threads | 0 | about 17 |
| Processor time with IFMA | | 3.6 to 4.6 ms |

Outside the arithmetic the profile is flat, and each wake-up costs 30 to 50 µs before it does anything. Without IFMA, a batch costs about 760 µs and 180 per signature (estimated from the operations' benchmarks),
against 340 for a hinted check. So batches cut the arithmetic of a backlog by a third at most.

**The wrong guess** was that the drain costs twice. At 100 members it cost 1.1 to 1.7 ms per height. The *stall* cost 7 to 9 ms and 80 packets per round: retries, streams, polls, and a pass over 16 heights about every 20 ms.

## Each change

| change | gain |
| --- | --- |
| The driver's timer is a `timerfd`. One of tokio wakes its thread at the start of the deadline's 64 ms slot, and again at the deadline. | 41 to 38 slices of the median protocol thread, and 2% of its time, at 49 members in three regions |
| The scrub has a thread, instead of a task that spawns a blocking one each second | `background` and `blocking` 0.45 to 0.38 ms with `scrub`, in the same runs |
| The quorum's and the shared delay are cached until the next sample | They took 0.35 of 6.9 ms in a profile of a stall at 100. Not measured alone. |
| A backlog keeps its hints at rounds over 200 ms, and a batch forms only if it is faster than its hints | Without IFMA, on a core with 62% stolen: 3.02 and 2.90 to 2.80 and 2.59 ms per drained height, one pair of runs |
| A commit stays on the protocol thread beside a second height, up to 1/24 of the block interval, and once a witness has its outcome | Two thread hops less per such commit, by count. Not measured alone. |

**Together with the new retry rules and redials,** which caused most of the gain in a stall. 400 members without IFMA on 32 *idle* cores, three alternating runs:

| core-ms; packets; slices | 68e770c7 | 71999d54 |
| --- | --- | --- |
| timely | 6.4, 6.8, 7.2; 34 to 37; 55 to 60 | 5.6, 5.8, 5.9; 34 to 35; 38 to 40 |
| a round of a stall of 10 s | 11.8, 11.8, 15.3; 130 to 146; 84 to 91 | 4.0, 4.2, 4.4; 44 to 49; 43 to 44 |
| a drained height | 4.1, 5.6, 11.3; 22 to 83; 18 to 39 | 3.0, 3.0, 3.1; 10; 9 to 10 |
| the drain, in s | 1.7, 2.1, 6.3 | 1.3, 1.3, 1.5 |

The median protocol thread's timely height did not change beyond the noise: 4.6 to 5.5 ms, and 4.7 to 4.9. The gain there is in the other threads.

## What lost

[The patch](wake-ups-of-a-height.patch) has the first three. For the first two, 400 members on 32 idle cores switched between the variants every 2 s, in three runs.

| option | result |
| --- | --- |
| A collector sleeps 0.3 ms between the reads of a burst | p50 106, 93 and 101 ms against 107, 95 and 94. The busiest thread took 29 to 38 ms against 32 to 39. |
| A broadcast leaves on two threads | p50 103, 96 and 95. The busiest thread took 24 to 29 ms, but only because the work moved. |
| The program text in *shared* huge pages, by aligned segments and `MADV_COLLAPSE` | 2.59 to 2.36 core-ms in one pair of simultaneous runs at 49, and 2.28 with a heap of huge pages and 70 MB more. It needs `unsafe` code outside the cryptography, and another machine mapped no such page. Alignment alone maps none. |
| Runs of heights at 500 ms rounds, by deleting `MAX_RUN_DURATION` | Drains of 12 to 18 s against 10 to 16 s, and one of eight did not end within 40 s. A slow host's queue already forms batches: 13 slices per height instead of 32. |

## What stands in the way

| target | measured | obstacle |
| --- | --- | --- |
| A backlog's height below a timely one | 0.5 times in a drain with spare processor time, and 0.7 per round of a stall | Met there. A stall's round and its later drain together take 1.2 times. |
| The same on a saturated core | **Not met.** With `--validators 49 --steal-percent 62` and no IFMA, 2.7 to 6.3 ms against a timely 3.4, and 3 of 8 drains took over 40 s. 68e770c7 had 3.6 to 5.5 ms, and 1 of 8. | Probes, timers and diagnostics cost the same per second, so each slower height bears more of them. Congestion doubles the probes. |
| 400 on one machine in 60 / 80 | p50 94 to 107 ms | The steps take 19, 41 to 44 and 23 to 26 ms, which follows their 0, 2 and 1 commits on the shared disk. |
| A leader's thread in 8 ms | 19 to 20 ms with a third paused; 32 to 39 with all | With IFMA at 250 members, over a third of a collector's time is `sendmmsg`, which on loopback wakes each receiver. |
| Half of the p99 of Simplex at 49 | 30, 36 and 35 ms against 57, 57 and 61, on 32 idle cores without IFMA; p50 26 against 46 to 49 | The ratio is 1.6 to 1.9. That of the processor time is 4.3 to 4.7. |

**`scripts/reproduce_saturation.py` on one core,** with `--cores 1`, no IFMA and the data on tmpfs. 0.4.0 passed at `--validators 70` once, and failed at 80, 90 and 100 in all of eight runs. With the new retry rules, 80 and 90 still
failed in all of six, and ended 2 to 36 s behind; 0.4.0's simultaneous six ended 9 to 29 s behind. The genesis shared that core, so most runs began 10 to 30 s behind. 400 members on 8 cores were not run.
