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

## Remaining distance

The lock's confirmation is the largest item: it is a second serial sync, also across regions. [The journal's entry](mirrored-journal.md) says why it stays.
A collector's main thread takes 21 ms at 400, against a target of 8. A member's own work is 5 of those, its combination up to 5, and most of the rest is 800 datagrams.
