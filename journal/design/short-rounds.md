# Short rounds: limits as times, and admission

## Problem

0.3.0 counted heights: a pipeline of 16, a window of 32, a lag from 4. The counts were chosen for 500 ms rounds. At a 160 ms
round trip the pipeline capped the rate at 32 heights/s, and 100 ms rounds across regions were always in backlog mode. The
devnet's feeder also awaited each reply, which capped it at one block per two commits.

## The feeder

| option | result |
| --- | --- |
| HTTP/1.1 pipelining | hyper serves one request of a connection at a time, so no commit is shared. Not built. |
| A batch request, or HTTP/2 | Strict order, but older nodes have neither, and the testbed feeds those too. Not built. |
| A pool of up to 32 connections | Chosen. The node already put concurrent blocks into one commit, and accepts any order. Only a correction waits for the version that it replaces. |

## The limits

`HeightLimits` divides each time by the round interval, and keeps the values of 0.3.0 at 500 ms.

S15 waits for `pipeline_depth` heights, so that must bound the votes of every earlier process.

- A journaled bound does not work: S15 treats every disk as rolled back.
- One constant for all chains, 256, would make readiness take two minutes at 500 ms.
- A bound that follows `max_round_trip` changes with a node's settings.
- So it is a function of the genesis alone. The price is 6 s to readiness at 100 ms rounds, where it was 1.6 s.
- Not built: bounding a vote by the highest vote quorum instead of the final height would cut that to about 2 s. It changes a safety rule.

A wrong guess: that a longer S15 affects nothing else. With epochs of 4 heights, a restarted member stayed unready for more than
the 8 logs after which R7 defers a CarryOver, and two tests saw finality pause for 5 s. No vote is more than two epochs ahead, so the
depth is now capped there.

## Admission

A deeper pipeline queues more under overload. Its timers expire, and their messages take capacity. Heights/s from
`pelagic-simulator throughput all-present --seconds 30 --link-kbit-s K`, one seed each:

| members, link, offered | fixed depth | 16 + the last 2 s | 16 + the last 1 s |
| --- | --- | --- | --- |
| 7, 400 kbit/s, 6.7 | keeps up | | keeps up |
| the same, 10 | 6.7 | 6.1 | 7.6 |
| the same, 20 | 6.0 | 6.8 | 7.3 |
| 10, 1 Mbit/s, 25 | 16.9 | 12.8 | 13.4 |

The last column is the default: only it never fell below a rate at which the committee keeps up. It loses to the fixed depth in the
last row, for a reason that was not examined. It needs no congestion signal, and changes nothing at 500 ms.

That table hid a collapse. At 300 kbit/s, three seeds gave 4.4 to 4.5 heights/s with 10 offered, and 2.5 to 4.2 with 40. A first guess
blamed the heights that join a retry; limiting those to two during a lag gave 3.2 to 4.7. A trace showed the cause: the pipeline was full
1.6 s before finality counted as lagging, so its timers were not scaled and it retried. Now a full pipeline is a lag. The seeds give
4.8 to 5.0, and 3.5 to 5.2. One of the three still loses a quarter.

Pruning scanned every pending block at each finalization. It now scans the window, and everything once per window. It was 0.8% of a
profile with a few thousand pending heights, so this only removes a term that grows with the backlog.

## Results

In the simulator, three regions with 0.2% loss, one seed, before the collectors were redesigned. Rows marked * had the fixed depth.

| case | p50 / p99, ms |
| --- | --- |
| 49 at 500 ms, a third paused* | 355 / 407 |
| 49 at 100 ms, a third paused* | 355 / 492 |
| 4 at 5 ms, one paused | 443 / 549 |
| 16 at 100 ms, a third paused, a fifth of the rounds fork* | 369 / 509 |
| 16 at 500 ms, the same* | 354 / 508 |

After 40% of 16 were down for 60 s of 100 ms rounds, the backlog was final in 4.6 s.

With processes, 16 members on an idle 32-core EPYC without IFMA did not keep up with 5 ms rounds: p99 was 4.7 to 5.3 s before, and 3.7 to
5.2 s with the 2 s period, in three runs each. A height cost each member 7 to 8 core-ms, and the protocol has one thread. So the
limit there is the processor time of a height, and no longer a threshold. Syncs per height and member fell from 6.3 to 1.5.

## What remains

Each pass of agreement visits every open height. That is small on a node, which runs one pass per batch of inputs. The simulator runs one
per message, so 16 members at 5 ms rounds across regions take it many minutes.
