# One machine, on 0.4.0-pre

`pelagic bench --devnet --churn 0 --epoch-length 43200 --phase-window-ms 4000` on a virtual machine with 32 EPYC cores without IFMA, and one disk (ext4 without a journal).
Each series had a new machine. *Steal* is the time that its cores waited for the host, in core-seconds per run of all settings. Latency is p50 / p99 in ms, and cost is per height and validator.
With 30 heights or fewer, p99 is the maximum.

## Against 0.3.0

The build is 0abeadc9 with the collectors' repair of missing signatures, and hints at short rounds. It precedes the batching of a backlog. The runs alternated.
The last row has four members on tmpfs, with a preloaded library that makes each sync sleep. It ran beside the row above it.

| 0.4.0-pre | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| steal | 1,242 | 203 | 5 |
| 400 at 500 ms, 30 heights | 19,226 / 22,026 | 151 / 261 | 93 / 125 |
| its core-ms; KiB | 19.2; 68 | 7.9; 4.0 | 6.1; 3.9 |
| its busiest main thread; the median one, ms per round | 57; 27 | 44; 6.1 | 21; 4.8 |
| its genesis, s | 60 | 33 | 29 |
| 200 at 100 ms, 100 heights | 90 / 133 | 64 / 84 | 50 / 66 |
| its core-ms; KiB; syncs | 5.4; 3.1; 3.1 | 4.6; 3.0; 3.1 | 4.2; 2.9; 3.1 |
| 16 at 5 ms, 600 heights | 10,261 / 12,331 | 76 / 302 | 39 / 208 |
| 50 ms syncs, 16 heights | 218 / 239 | 213 / 217 | 212 / 216 |

| 0.3.0 | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| steal | 3,181 | 97 | 420 |
| 400 at 500 ms | no chain in 150 s | 228 / 325 | 296 / 346 |
| its core-ms; KiB | | 11.8; 20 | 14.0; 20 |
| its busiest main thread; the median one | | 56; 8.6 | 65; 10.0 |
| its genesis, s | | 67 | 83 |
| 200 at 100 ms | no result in 70 s | 244 / 333 | 286 / 1,029 |
| its core-ms; KiB; syncs | | 8.7; 20; 8.6 | 8.4; 20; 7.3 |
| 16 at 5 ms | 6,998 / 11,732 | 1,555 / 2,448 | 1,036 / 1,628 |
| 50 ms syncs | 404 / 474 | 368 / 376 | 366 / 372 |

In run 1 the host took a quarter of the cores' time, and 400 members collapsed: they sent 17 times their usual bytes. That run was not traced.
In a later series, with about a quarter of the busy time stolen, 16 members at 5 ms fell seconds behind in three of four runs.

## With batched backlogs

94cce9e1 alternated with 93829122, in this order, with 60 heights at 400 and 2,000 at 16. The wait is the time for which the sandbox's cores waited for their host's, in a run of about 100 s.

| Build | Wait, core-s | 400 at 500 ms | core-ms | 16 at 5 ms |
| --- | --- | --- | --- | --- |
| 93829122 | 883 | 3,972 / 8,355 | 22.1 | 5,791 / 12,198 |
| 94cce9e1 | 440 | 158 / 295 | 9.0 | 208 / 1,022 |
| 93829122 | 269 | 143 / 298 | 10.3 | 321 / 2,259 |
| 94cce9e1 | 230 | 100 / 276 | 6.7 | 10 s of heights were not final in 30 s; not traced |
| 93829122 | 1 | 102 / 118 | 8.0 | 341 / 2,138 |
| 94cce9e1 | 2 | 96 / 118 | 6.4 | 32 / 215 |

The new build did not collapse at 400, but neither did it meet the worst steal. So these runs do not show that the collapse above is gone.

## Earlier builds, with little steal

| | 400 at 500 ms | core-ms | 200 at 100 ms | core-ms | 16 at 5 ms |
| --- | --- | --- | --- | --- | --- |
| 93829122 | 110 / 119 | 8.8 | 53 / 62, 52 / 59 | 4.6, 4.4 | 394 / 723 |
| The first [changes](../design/cost-of-a-height.md), with hints at 16 | 103 / 111 | 8.1 | 54 / 62, 50 / 57 | 4.5, 4.1 | 33 / 74 |
| The same on tmpfs | 74 / 85 | 7.6 | 37 / 43 | 3.6 | 20 / 31 |

16 at 5 ms later had a p99 of 208 and 225 in calm runs, with a mean receipt step of 29 instead of 9 ms. The cause is unknown. The collectors' rules and the limit on inline commits had both changed.
A comparison of the two limits was inconclusive, because of steal.

## Commonware Simplex

Version 2026.10.0 with MinSig, a stable leader, one worker thread and no optimistic views, one process per validator. Three alternating runs of 20 blocks, 500 ms apart, on the same disk.
Simplex is timed to each validator's synced finalization, and Pelagic to a verifying client. Steal was 99, 43 and 3.

The build is 52aa0bcb with an early version of the collectors' repair, and with `min_hinted_committee_size` 16. So the rows of 49 had hints, which the default does not send.
Without them, a member needs about 1.4 core-ms more by calculation.

| | p50 | p99 | core-ms | kB |
| --- | --- | --- | --- | --- |
| 49, Pelagic | 28, 32, 24 | 35, 42, 29 | 6.1, 6.7, 5.4 | 3.5 |
| 49, Simplex | 50, 52, 47 | 60, 64, 56 | 22.4, 23.0, 21.3 | 23.7 |
| 100, Pelagic | 37, 40, 37 | 45, 55, 45 | 6.5, 7.2, 6.4 | 3.7 |
| 100, Simplex | 132, 125, 122 | 193, 201, 173 | 38.4, 37.4, 37.5 | 48.9 |

## The release

ed72e56e alternated with 0.3.0, which ran first, on one machine. [performance.md](../../docs/performance.md#one-machine) has the method and the release's runs. The cores waited for their host
for 53, 4 and 6 core-s in those, and for 47, 74 and 31 in these. The busiest thread is from `/proc/PID/task/TID/schedstat`.

| 0.3.0 | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| 400 at 500 ms | 259 / 295 | 262 / 1,211 | 251 / 306 |
| its core-ms; those of the release | 13.2; 6.6 | 15.0; 6.5 | 13.1; 6.6 |
| its busiest main thread | 66 | 70 | 63 |
| its genesis, s | 73 | 67 | 69 |
| 200 at 100 ms | 303 / 431 | 289 / 356 | 179 / 326 |
| its core-ms; KiB; syncs | 9.1; 20; 7.7 | 9.1; 20; 8.2 | 9.0; 20; 8.7 |
| 16 at 5 ms | 5,166 / 8,542 | 5,210 / 7,909 | 5,161 / 8,157 |
| 50 ms syncs | 366 / 372 | 366 / 370 | 366 / 370 |

The release's three busiest main threads took 24, 23 and 18 ms at 400 in run 1, and then 36, 23, 6 and 35, 24, 6. At 200 they took 14, 14, 12, then 19, 13, 4, and then 27, 4, 4.
So in four of those six networks, one member collected several steps.

Simplex alternated with the release as [above](#commonware-simplex), now with default settings. The cores waited 494 core-s for their host in these 240 s, which probably inflated
five of Simplex's runs and Pelagic's third at 49. So only the first pair at 49 is comparable with the earlier series. Its ratio of p99 is 1.7, against a target of 2.

| | p50 | p99 | core-ms |
| --- | --- | --- | --- |
| 49, Pelagic | 29, 31, 55 | 38, 35, 72 | 6.3, 6.4, 8.4 |
| 49, Simplex | 52, 254, 52 | 63, 433, 157 | 22.9, 51.9, 24.3 |
| 100, Pelagic | 36, 36, 36 | 46, 46, 41 | 6.1, 5.9, 6.0 |
| 100, Simplex | 335, 151, 167 | 467, 317, 326 | 52.4, 41.0, 41.8 |

## Too few cores

Single runs. The processes were confined to some cores after their genesis. For the pauses, 32 groups of members each stopped for a quarter of the time, for exponentially distributed durations.

| build | setting | result |
| --- | --- | --- |
| 27a766a0 with another order of collectors | 400 at 500 ms on 8 cores, pauses of 100 ms for 15 s | 280 / 529 |
| 1d7b1cad | the same with pauses of 600 ms for 25 s | 20,200 / 25,556, and still 22 s behind at the last of 70 heights; 12.3 core-ms, 30 KiB, 32 retries per member |
| 1d7b1cad | 400 on 4 cores for 20 s, and then on 32 | The first height took 24 s, and the backlog drained within about 7 s more |
| 1d7b1cad | 200 at 100 ms on 12 cores, pauses of 300 ms for 15 s | at most 4.6 s behind, and 239 ms at the end |
| dd9d3da5, with fewer hints at 5 ms | 200 at 100 ms on 2 cores for 8 s, and then on 32 | at most 9 s behind, and 61 ms from about 17 s on |

The second row is the lag of 20 s, and it is not fixed. The usual load takes 5 of the 8 cores, and at 12.3 core-ms it would take 10. The retries were not traced. One guess: a fair scheduler gives each of
400 runnable processes 10 ms per round, and a collector needs 24, so it is late for as long as the others retry.

On the release, `scripts/reproduce_saturation.py` had not ended after 170 s. A network that recovers would end it after about 90.
In a second run it exited with 1. The first half of the heights took about 0.3 to 0.6 s. The lag then rose to 17 s, and was 10 s near the end.

The simulator does not show it. With 16 to 200 members on one host at 62% or 80% of its processor, the same pauses left no backlog. With 16 to 100, the backlog of a 20 s outage drained in 24 to 55 s,
and at 125% it still finalized 24 to 28 of 40 heights. Five testbed scenarios with such pauses, side by side on 4 or 8 cores each, all ran into a limit of 260 s without a report, including one without faults.
