# Standing collectors

## Problem

In 0.3.0, about 11 collectors got every signature of every step, and each member got three copies of each outcome. The
vote quorum came from one leader, so the first step crossed regions twice. With exactly `q` members, a collector that
lost one signature of 267 depended on a copy 15 ms later, which only four collectors got. At 100 ms rounds the reduced
targets of a backlog were the normal state. [collectors.md](../../docs/protocol/collectors.md) has the new rules.

The floors for three steps in regions A, B and C, with a third down, are computed:

| design | A / B / C, ms |
| --- | --- |
| one collector, in A | 400 / 440 / 480 |
| a collector per region, and the leader in A chooses the bitmap | 310 / 340 / 380 |
| the same with a bitmap fixed in advance; equal to all-to-all | 300 / 330 / 330 |

## Results

`pelagic-simulator latency --validators 49 --loss-percent 1.6 --heights 100`, one seed, in virtual time. The loss hits
every path, and a collector as often as 0.2% does at 400. Each cell is p50 / p99 in ms, and KiB per height and member
before compression.

| scenario | floor | the former rules | KiB | standing collectors | KiB |
| --- | --- | --- | --- | --- | --- |
| `no-faults` | 120 / 160 | 177 / 229 | 25.1 | 141 / 217 | 9.3 |
| `crashes` | 330 / 330 | 355 / 446 | 20.5 | 345 / 475 | 8.0 |
| `fewer-crashes` | 330 / 330 | 353 / 405 | 20.7 | 343 / 395 | 8.0 |
| `leader-crash` | 330 / 330 | 346 / 388 | 24.5 | 337 / 387 | 9.0 |
| `collector-crashes` | 330 / 330 | 355 / 466 | 27.5 | 345 / 509 | 8.1 |
| `slow-collectors` | 330 / 330 | 414 / 559 | 25.1 | 411 / 476 | 10.7 |
| `equivocation` | 330 / 330 | 465 / 664 | 30.4 | 564 / 643 | 29.1 |
| `forks` | 120 / 160 | 210 / 275 | 41.2 | 198 / 271 | 37.0 |
| `crashes-and-forks` | 330 / 330 | 441 / 536 | 32.7 | 394 / 527 | 22.6 |

The new column also includes later changes to the journal and the pipeline. A run without fixed bitmaps was not made.

At 1.6%, both copies of a packet are lost eight times as often per height as at 0.2% and 400 members, which dominates the
p99 of `crashes`. At 0.57% that rate is the same. With 200 heights:

| p50 / p99, ms | the former rules | standing collectors |
| --- | --- | --- |
| `crashes` | 354 / 410 | 345 / 369 |
| `crashes`, 100 ms rounds | 354 / 493 | 343 / 376 |
| `leader-crash`, 100 ms rounds; and its maximum | 346 / 389; 524 | 337 / 343; 600 |

## Options

| option | result |
| --- | --- |
| Rotating ranks only | Rejected unbuilt: about ten are needed to cover three regions ([outcome-sources.md](outcome-sources.md)). |
| Regional aggregators that forward batches of signatures | Rejected unbuilt: partial signatures cannot be summed before the signers are known, and a forwarder could get a correct member quarantined. |
| Volunteers in a fixed order of priority | Rejected unbuilt: `f` announcers take the best places. A member keeps the first 12 instead, and falls back to the ranks. |
| **A witness that would have been faster stays** | Built. One rule finds the regions, and replaces dead and slow collectors. |
| Every collector waits for the previous bitmap | Rejected unbuilt: one late voter then causes a variant. The leader fixes a bitmap only after observing that it costs nothing. |
| Distrusting a deposed leader | Rejected unbuilt: 133 members can claim in turn, and two correct collectors could disagree on the leader for minutes. |
| Second copies after 15 ms | With exactly `q` members the delay adds to the tail. It is now 5 ms, which covers shorter bursts only. This was not measured by itself. |

## What failed

- **Every fallback multiplied the load.** The usual load fell to a third, so a fallback that cost the same as before now
  tripled it. Of 100 overload seeds, 10 failed. A backlog now has no witnesses, a variant or a retry no longer adds
  broadcasts to everyone, and a reconnection repeats higher heights only as lower ones become final.
- **That did not make the overload tests pass at their relative capacities.** They set links to 75% of the usual load,
  which on one site became 1.5 to 3.6 times slower, down to about 100 kbit/s. There they now get twice that capacity, and
  processors 1.5 times, which is about their former absolute value.
- **On clusters the first version collapsed twice.** With 400 members after a lost quorum, random recipients of retries
  relayed every later outcome, and the backlog took 120 s. With 1,000 members and a third paused, wide positions took the
  hosts from 40% to 90% busy, sources timed out again, and latency reached 36 s. Now only targets relay, an outcome ends
  a position's width in a backlog, a late or replaced source widens nothing, and a region gains at most one collector per
  step in 3 s. The simulator had shown neither collapse.
- **A member yielded to a neighbor that withheld outcomes from it,** and timed out once per lease. It now yields only to
  one that has sent it an outcome.
- **A repeated announcement overtook a renewal,** and ended a lease at one member. The later end wins.
- **The brake on ceremonies had relied on certification's traffic.** On links of 0.8 Mbit/s that traffic filled the queue
  first. Now the brake starts 2 to 3 s late, and 3 of 10 seeds had 1% of their publications above 2 s. No timeouts under
  overload, and a second source for slow steps, made that 1 of 10. It is a known issue.

## Remaining distance

A coalition that claims the lead and equivocates at every height costs the hedging delay and a variant each time. That
is slower at the median than in 0.3.0, where a claim took effect only two heights later.
