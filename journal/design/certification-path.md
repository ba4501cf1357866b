# The certification path

## Problem

With 400 validators on one 32-core machine, 3920e5f had a median of 71 to 90 ms (target 70) and used 1.39 to 1.64
core-seconds per height (target 1.2). On 24 machines the median was 55 to 57 ms (target 50).

The machine's own speed drifts: nearly the same code had medians of 70 and 92 ms, twenty minutes apart. Latency changes
were therefore switched on and off by height within one run, in a temporary build, with 20 heights per setting.

## Profile

One run of 3920e5f with `perf` and per-thread counters, which cost something themselves: 94 ms, 1.84 core-seconds.

| thread | core-ms per height | cause |
| --- | --- | --- |
| main | 1,390 to 1,840 | half cryptography, a third kernel; 21 context switches per validator |
| `background` | 96 to 134 | one poll per second: a wake-up with cold caches costs about 140 µs |
| jemalloc | 130 for 12 s, then 12 to 47 | returning the genesis ceremony's memory |
| fan-out | 30 to 60 | the collector's socket writes |
| HTTP | 1 to 38 | the benchmark's own scrapes |

The guess that work left over from genesis explained the CPU miss was wrong: it is about 4% of the figure.

## Changes

| change | commit | gain by itself |
| --- | --- | --- |
| The primary collector commits on another thread | 5ec6729 | median 90.4 to 87.2 ms; with reservations, 67.2 to 66.1 ms |
| A poll every 5 s while steady; timers are cancelled instead of left to fire | 5ec6729, 67d1b3e | `background` 110 to 22 core-ms; the main thread's share was not separated |
| Reservations | 7bcc7fe | median 90.4 to 67.2 ms; 1,213 to 806 fsyncs |
| Verification hints | 68449d4 | cryptography on the main threads about 650 to 380 core-ms (two profiles, with other speed-ups of the primitives); 0.5 MB more per height |
| Standbys | bb1d171, a3412b3 | median 92.5 to 82.2 ms with a margin of 34, and to 78.4 ms with 9; 806 to 689 fsyncs with 17 |
| The TCP acknowledgement of a sign request rides on the partial | 180da0f | one packet less per validator in a two-socket model; **no drop was visible** in the devnet's counters |
| Sign requests go out in pseudorandom order | bb1d171 | not measured; it can matter only with several machines |

All together, with the faster primitives and allocator settings, in alternating runs. The machine was slower than in the
runs under "Problem":

| commit | p50 | p99 | core-seconds per height |
| --- | --- | --- | --- |
| 176d80b | 66.7, **71.2, 70.6** ms | 80, 89, 82 ms | 1.03, 1.11, 1.09 |
| 3920e5f | 105, 110 ms | 127, 149 ms | 1.99, 2.07 |

### Reservations

The certificate's commit reserves the child's view 0, so the vote needs no commit of its own. The block stays durable
before the chain API answers, because the answer waits for the lock's commit, or for 100 ms.

The price is paid after a restart, when the validator cannot know whether it voted:

| option | verdict |
| --- | --- |
| Vote again, and lock at most once per view | Safe, but with a fork two quorums of view 0 could split the locks forever. |
| Write the vote without a sync, and trust it if the boot identifier is unchanged | A disk can drop unsynced writes without a reboot. |
| Abstain, and run an ordinary view change | Waits for a timer, a recovered leader and a step budget. |
| Abstain, send the timeout at once, and vote in view 1 without a proposal | Chosen: one more collection and no timer. Safety never depended on the leader. |

Only the last was built. Its cost in a restart of 400 was not separated. If at most `f` validators abstain and the others
are fewer than `q`, the height still waits for the others' view timer. The simulator counts a vote sent under a
reservation toward A1, even if a power loss erases it.

### Standbys

A step needs 267 signatures, but the disk and the collector's link serve all 400 in arrival order, so the surplus delays
the quorum. The margin is 17, between the two that were measured. A smaller one makes the step wait for its slowest member.
Members that vote and then withhold their partials can add 60 ms to one height in five.

The first version asked the standbys after 40 ms, and required a median round trip under 20 ms. In a run with steps of
40 ms it almost never applied, and gained nothing (95 ms without, 96 and 101 ms with).

## The limit on one machine

Threads that each commit 4 KiB at the same moment; medians of 12 and 15 interleaved waves, to the 267th commit:

| commit | 400 writers | 284 writers | core-ms, 284 writers |
| --- | --- | --- | --- |
| direct write and `fdatasync` (in use) | 25.8 ms | 15.5 ms | 96 |
| `O_DSYNC` | 23.7 ms | 15.7 ms | 93 |
| asynchronous I/O with `O_DSYNC` | 23.9 ms | 23.3 ms | 38, without the kernel's workers |
| a flush without the inode's write (only a bound: not durable) | 21.8 ms | 15.8 ms | 80 |
| 3 ms of sleep before the flush, to merge more flushes | | 16.3 ms | 109 |
| 512 bytes, direct; buffered | | 17.4; 20.5 ms | 99; 152 |
| the write alone; the flush alone | 8.4; 7.0 ms | 7.9; 6.8 ms | 39; 91 |

The two columns are from different times. Most of a flush's CPU time is spent on one kernel lock, in `blk_insert_flush`.

P1 needs the lock's commit and P4 the certificate's, so the disk takes at least 31 ms per height. The other 0.8
core-seconds take 25 ms on 32 cores. The profile shows little overlap: the cores are full for about 7 ms after a
broadcast, and then mostly idle until the disk finishes. With about 6 ms of combining on the collector, that is 62 ms.

Not built: sending the standbys' receipts last; splitting a combination over threads, which could save at most 3 ms; signing during the commit, which gains
nothing while the cores are full; verifying receipts only on demand, which no node with a subscriber could use; and faster
settling of the collector after round trips change.
