# Backlogs: runs, batches and sole collectors

## Problem

After 40% of 49 members were down for 60 s of 100 ms rounds, 214 to 256 heights remained 18 s later. On clusters, a lag of a few seconds
grew by itself. A height of a backlog cost as much as a usual one or more, so only the spare capacity could drain it.

## Making the simulator show it

Its hosts now have a packet limit and steal time. The clusters' counters gave the steal: 53% on the slowest of 24 hosts, 12% at the median and 4% on the fastest.
The durations of stalls were not measured; they are log-uniform. All rows are `latency crashes` at 100 ms with 31 members on 6 hosts, before any change.

| packets/s; slowest host's steal; queue | p50 / p99, ms |
| --- | --- |
| 4,000; none; 1 s | 350 / 357 |
| 2,000; none; 1 s | 377 / 4,222 |
| 4,000; 55%; 1 s | 774 / 4,489 |
| 4,000; 55%; 30 ms | 5,653 / 7,013, sustained |

With 16 and 22 members the p99 stayed below 1.5 s. A wrong guess: the first model queued packets for a second. The tunnels drop them, which no probe shows.

## Roofline

Each height keeps its certificate and its receipt, since clients get both. Per member and height, without IFMA:

| | usual | floor of a backlog |
| --- | --- | --- |
| hashing and signing, three times | 0.44 ms | 0.44 ms |
| verifying three outcomes | 2.3 ms; 1 ms with hints | about 0.8 ms in batches of 8, computed |
| messages | about 15 | 6 |
| packets | about 30, with second copies | about 1 |

`pipeline_depth` also bounds the rate: 60 heights per 0.4 s. So 700 heights need about 5 s, and a restart 1 to 2 s more.

| option | result |
| --- | --- |
| A receipt only for the highest certificate | Not possible: a final certificate has its own receipt. |
| One vote for a run | Not built. It saves at most a third of the floor, and changes locks, journal records and recovery. |
| Runs, batches, a vote window and sole collectors | Chosen. No safety rule changes. |

## What each part gains

These are single runs on the code of their moment, so only figures of one row compare.

| part | measurement | without | with |
| --- | --- | --- | --- |
| Runs and batches | simulated outage of 16 on 3 hosts with 2,000 packets/s | 15.4 s | 11.6 s |
| Their price | the same with 7 members on ample hosts | 5.4 s | 6.1 s; 7.1 s with 10 ms between batches |
| Batch verification | 49 processes on 8 cores without IFMA, 250 heights, three runs | 20.1 to 22.8 s | 14.6 to 18.8 s |
| One timeout per queue | `latency`, 2,500 packets/s with drops, p99 of two seeds | 1,616; 771 | 735; 1,415: within the noise |
| The vote window, of 4 | a burst of 15 on links that are 75% full, three seeds | 51 to 61 s | 19 to 23 s |
| Sole collectors | 7 members at 300 kbit/s with 40 blocks/s offered, five seeds | 3.8 to 8.6 heights/s | 9.6 to 13.2 |
| Other collectors for other steps | the same, ten seeds | 7.6 to 15.3 | 12.0 to 15.6 |

The window is 8, since with 4 two tests of bursts under jitter exceeded 2 s. On processes with IFMA, a height of a backlog took 1.5 instead of 2.3 ms of the main thread.

## What failed

- **Runs at 500 ms rounds.** The end of a burst waited for another wave: 32 forks took 3.0 s. A run now spans at most 800 ms of rounds.
- **A depth that shrinks behind a queue** ([patch](backlogs-shrinking-depth.patch)). Probes report a queue seconds after the burst that filled it. It lowered the throughput at 10 blocks/s from 8 to 11 heights/s to 4.5 to 10.
- **Sole collectors whenever the member is overloaded.** Jitter counts as an overload. And the one remaining queue is invisible to the other members' probes, so they alternated between one target and all.
- **The usual timeouts under saturation.** A run takes longer than `2 R` on a full link, so each run timed out.

## What remains

With all parts, 16 simulated members drain the outage of 60 s in 6.3 s, with 8.1 packets per height instead of 30.3. Processes were measured only with runs and batches,
before the collectors' repair: 250 heights of 49 members on 8 cores without IFMA took 14.6 to 18.8 s, against 17.2 to 21.3 s. That is 6 to 7 core-ms per height, about five times the floor.

Saturation does not move a lease, so one member may still collect two steps. A start without standing collectors costs several seconds on a slow link, since nearly every member becomes one.
