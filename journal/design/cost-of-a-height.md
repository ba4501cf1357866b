# The cost of a height

The analysis and the measurements are a model's. [The runs](../measurements/one-machine-0.4.md) have the wall-clock figures.

## Problem

With standing collectors, 400 members on one machine took 110 ms against a target of 60, and 200 took 4.5 core-ms against 3.5.

## Roofline

A member signs three times and checks three hinted pairings: 1.6 ms on an idle EPYC core without IFMA. Each check guards a lock, a receipt or a stored record, so none can be dropped.
Deferring the last one would only delay finality for the chain node.

| 400 members on 32 cores, ms | floor | source |
| --- | --- | --- |
| The members' arithmetic, until a quorum has finished | 15 to 21 | computed; the higher figure assumes 40% slower cores under load |
| Three hints and two interpolations, in sequence | 8 to 12 | computed |
| What the shared disk adds | 29 | 103 ms on the disk, 74 on tmpfs |
| Sum | 52 to 62 | measured: 93 |

So the target is at this disk's floor. The steps fit a disk that completes one commit per 45 µs: the partial signatures wait for 667 commits.
On ext4 without a journal, `fdatasync` also writes the inode, because each write changes its modification time. So a commit is three requests.
In a test with 96 threads, 192 commits took 6.0 ms, their writes alone 2.8 ms, and halving their size or using `RWF_DSYNC` changed nothing.
The mount option `lazytime` should avoid that request; it was not tried.

## Profile

`perf` on 64 members at 250 ms, on four loaded Ice Lake cores without IFMA. These are µs per height of a member that is no standing collector, from one profile each.

| | 93829122 | after these changes |
| --- | --- | --- |
| Arithmetic | about 2,700 | 2,675 |
| Journal, on both threads | 490 | 459 |
| Sending and receiving datagrams | 739 | 639 |
| Waiting and waking | 341 | 306 |
| Other threads | 470 | 550 |
| Total | 6,130 | 5,960 |

Outside the arithmetic the profile is flat. Each function costs a few µs per wake-up, whatever it does, which suggests cold caches.

## Each change

| change | gain |
| --- | --- |
| Hints at rounds of at most 10 ms, in any committee | At 16 members 5.6 to 3.9 core-ms, and p50 394 to 33 ms. The small changes below were in that build too. |
| A commit is inline if it takes under a sixth of the block interval, and nothing else is open | The `journal` thread fell from 229 to 56 µs, and the main thread's commits rose from 260 to 403 |
| One index per dictionary, instead of a substring searcher per byte | 56 to 21 µs |
| The retry timer visits the paths only after its deadline | 24 µs at 64 members, 34 at 100 |
| A quantile allocates once | about 35 µs |
| No read of `/proc` each second | 19 µs |
| A quorum's key gets its table at the second use | Not measurable: 760 and 764 µs. It saves 400 products by count. |
| An interpolation runs on two cores, from 128 signers; 512 with IFMA | By count, half of 3.7 ms twice per height at 400. Two runs under steal could not show it: p50 115 and 138 without, 126 and 106 with. |

## What lost

| option | result |
| --- | --- |
| Hints from 16 members at any round interval | Two overload tests failed: a restart of 16 behind full queues (65 s), and 22 members on links of 0.8 Mbit/s. The change is one number, `min_hinted_committee_size`. |
| The program text in private huge pages | 6 to 10% more processor time. The processes then share no cache lines. |
| The heap in huge pages | 4% less in one run, for more memory. Not adopted. |
| Signers weight their partial signatures for the voters' bitmap | Not built. The collector would only add, but wait for the slowest voter. |
| Merged lines of both pairs, or sums of products instead of Karatsuba | Not built: at most 6% of a pairing by count. |
| Members outside the quorum postpone their commits | Not built. It helps a shared disk, and adds to the tail everywhere else. |

## The collapse at 5 ms rounds

On 27a766a0, 16 members at 5 ms fell 20 s behind in three of three runs on an idle machine. They then finalized 50 heights/s, with threads that were idle for 70% of the time. So nothing was saturated.
The records of `/v1/heights` showed heights that became final one by one, each after a retry. [The compressor](compression.md) held about 21 signatures per peer until the collector had signed their subject,
and dropped the rest. A backlog sends up to 256 at once. It also forgot its own subjects after 85 heights. The simulator has no compressor, so no seed could show that.

The first guess was wrong: that one member collected all three steps. It did in some runs, but a build that only separated them still collapsed in one of three, and in all three runs with pauses or fewer cores.

The rows have p99 in ms of 1,200 heights, in alternating runs of one binary with switches, unless they say otherwise. Identical runs differ twofold.

| change | without | with | verdict |
| --- | --- | --- | --- |
| The compressor holds a whole pipeline | 20,392; 22,838; 21,221 on 27a766a0, on another machine | None of about 40 runs fell behind for good. After 4 s on 4 cores, the lag fell from 2.3 s to 0.1 s in one run, and to 1.1 s in another. | Adopted |
| The driver flushes during a run of combinations | 339; 300 | 135; 135; 274 | Adopted. The slower recovery above had it. |
| A pipeline commits inline only below 1/24 of the block interval; measured with no inline commits | 171; 271; 124 | 151; 178; 148, and p50 24 to 29 instead of 27 to 71 | Adopted |
| Rank 0, 1 and 2 come first for the three steps, also without witnesses | | No measurable gain. It separates the collectors in the simulator, but on processes the timing often decides. | Adopted |
| A member with a lease takes the last turn for the other steps | | Four simulator tests failed, and were not traced. | Rejected |
| No hint while any other result waits | 135; 135; 274 | 143; 395; 144, and p50 68 to 149: every member pays twice what the collector saves | Rejected |
| No hints while 3 results wait, and members verify those together ([patch](cost-of-a-height.patch)) | 263; 193; 113 | 114; 127; 79. From 6 results: 119; 95; 102 | Not adopted: it still misses 50, and adds a second rule for batches |
| Compaction an eighth as often | 171; 271; 124 | 102; 172. At a quarter, 200 members take 3.01 syncs | Not adopted: the journal's files grow as much |

The receipt step of 29 instead of 9 ms is a queue at its collector. In the slowest heights, all members waited 100 to 170 ms in one step, and no source timed out.

## Later changes

| change | gain |
| --- | --- |
| Hints from 32 members instead of 64 | 49 at 500 ms, one run each: 7.5 to 5.5 core-ms, and 28 / 33 to 27 / 28 ms |
| While heights overlap, a block's record waits three quarters of a round for other writes | In the simulator, 49 members in three regions with syncs of 5 or 10 ms: 4.0–4.4 to 3.0–3.1 syncs at 200 ms with a third down, 3.3–3.9 to 3.2–3.4 at 100 ms, and 3.7–4.3 to 3.0 at 100 ms with all present. The latency differs less than between seeds. |
| The same at 500 ms rounds | None, so it does not apply there. It also made `long_stall_does_not_slow_the_catch_up_that_ends_it` fail, by shortening its reference. |
| Fat link-time optimization with one codegen unit | 4.29 to 4.11 core-ms at 200, in one run, and the same latency. Not adopted: the build took about 6 minutes, beside two others, instead of 1.5. |

The longer wait has a price. A chain node that awaits each reply is unaffected at 100 ms rounds and 15 ms syncs. At 25 to 30 ms it falls behind either way, and further with the change, in four of four pairs.

## What stands in the way

`perf` on the idle EPYC, in µs per height, from one profile each. The last column, and the run of 16 on tmpfs below, had the rejected rule of no hint while a result waits.

| | a member of 200 at 100 ms | a collector of 400 at 500 ms | a collector of 16 at 5 ms |
| --- | --- | --- | --- |
| Arithmetic | 2,560 | 9,230 | 3,420 |
| The kernel | 1,110 | 13,380 | 530 |
| of which waking and switching threads | 580 | 6,840 | 240 |
| Protocol and transport | 250 | 2,160 | 100 |
| Everything else | 710 | 3,840 | 300 |

| target | obstacle |
| --- | --- |
| 200 at 100 ms in 30 / 45 | 200 times 4.2 core-ms is 26 ms of all 32 cores. A commit takes 4.7 to 5.0 ms when all share the disk, and a height has three in sequence. The collectors' arithmetic, the feeder and the client follow in sequence too. On tmpfs an earlier build took 37 / 43. |
| 3.5 core-ms | The same arithmetic takes 1.6 ms alone, and 2.6 with all virtual cores busy. That and the kernel already exceed 3.5. `strace` shows about 30 system calls for a height, of which 9 are the commits'. |
| 3 syncs | Three per height, and two per compaction. |
| 400 at 500 ms in 60 / 80 | 400 times 6.5 core-ms is 81 ms of all 32 cores, and a commit takes 9.8 ms. On tmpfs an earlier build took 74 / 85. |
| A leader's thread in 8 ms | Its arithmetic alone takes 9 ms, with the second thread of a combination. On loopback, its 400 datagrams also wake their receivers at its expense. A member that collects two steps takes 36 ms. |
| 16 at 5 ms in 50 | Each collector's thread is busy for 4.3 to 4.8 of the 5 ms. With rounds of 7 ms, one run took 16 / 21, and with 5 ms on tmpfs 16 / 43. |
| Half of the p99 of Simplex at 49 | One run had 28 ms, with 5, 9 and 7 ms for the steps, and commits of 1.7 ms. Each step has a hint of 1.2 ms and the members' arithmetic in sequence. Other runs took 35 to 72. |
| A genesis of 400 in 30 s | It takes 31 to 33 s. It was not profiled. |

The lock's confirmation is a second serial sync, also across regions. [The journal's entry](mirrored-journal.md) says why it stays.
