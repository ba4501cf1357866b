# Agreement in datagrams

## Problem

With exactly `q` members, a collector needs every signature. A lone TCP segment is resent only after a timeout, so 0.2%
loss cost 300 ms at the p99. [transport.md](../../docs/transport.md) has the resulting rules.

Unless stated, a result is one run of `regions/steady-loss`: 400 validators on 24 hosts in three regions, 0.2% loss, 133
paused. Latency is p50 / p99 in ms during the pause.

| build | latency | core-ms per round |
| --- | --- | --- |
| 0.2, two runs | 541 / 844; 546 / 768 | 7.0 |
| a prototype with a constant key and no probes | 494 / 660 | 6.3 |
| with each signature again after 5 ms | 415 / 519 | 7.7 |
| with outcomes twice too | 415 / 527 | 8.3 |
| with 16 collectors too | 416 / 486 | 10.4 |
| on other hosts: 0.2 | 544 / 761 | 6.9 |
| there, 0925676: every signature twice, 16 probes per second | 438 / 593 | 9.8 |
| there, 4e5d26b: the same transport and later protocol changes; it began with a backlog | 414 / 527 | 11.2 |

The final rules were not run in this scenario before this entry was written.

## Keys

The keys are those of the Certification connection, with nonces from 2^63 and a replay window, as in WireGuard. The session
identifier is a prefix of the handshake hash, so the handshake did not change. QUIC was rejected unbuilt: it needs TLS, its
datagrams share a congestion window with its streams, and TCP must stay for blocked UDP anyway.

## Second copies

The simulator's packet model, with 100 validators in three regions, 33 paused, and 400 heights per cell. Its 0.8% loses as
many signatures per collector as 0.2% does at 400. A burst drops all packets of one path; the lengths are assumptions.

| copies to | spacing, ms | independent, 0.8% | bursts of 10 ms | bursts of 20 ms | independent, 4% | MB at 0.8% |
| --- | --- | --- | --- | --- | --- | --- |
| no target | | 459 / 685 | | 401 / 600 | | 1,122 |
| the leader | 5 | 398 / 506 | | | | 1,128 |
| 3 targets | 5 | 376 / 501 | | 429 / 590 | 466 / 1,031 | 1,201 |
| 3 targets | 25 | 383 / 500 | | 398 / 558 | | 1,197 |
| all 11 | 5 | 361 / 499 | 400 / 574 | 408 / 589 | 402 / 563 | 1,477 |
| **all 11** | **15** | 369 / 499 | 359 / 499 | 400 / 584 | | 1,472 |
| all 11 | 25 | 377 / 499 | | 389 / 508 | | 1,473 |

A copy inside the burst gains nothing. 15 ms costs 8 ms at the median, and covers the shorter bursts. The leader's copy
gives nearly all of the gain at the p99, but heavy loss needs all. So the leader always gets one, and the other targets for a
minute after a gap in the nonces. Commit 79b424d has the fixed three.

Copies fed an overload: in the model, a burst of four blocks drained neither on full links nor on full processors. With one
copy under congestion they drained in 52 and 38 s. Using only the stream then drained the links in 42 s, and the processors
never. A stream's acknowledgement timeout of 5 or 10 s, instead of 2 s, changed no verdict in 60 overload seeds.

## When to fall back

| rule | result |
| --- | --- |
| Every retry, proposal and backup's ticket (e76ef78) | A fork moved most pairs to TCP plus a datagram: 4 packets per pair and step by calculation, where 0.2 has 3. `forks` regressed on hosts with a 96 ms queue. This rule was suspected, but the later cause that a run isolated was the protocol's overload scaling. |
| Only a second retry (79b424d) | It comes 240 ms before the timeout of view 0. |
| **Also a first retry to a target that has been silent since the signature** | Below. |

With real processes, emulated regions and exactly `q` running:

| fault | validators | maximum latency |
| --- | --- | --- |
| `nft` suddenly drops all UDP, three times | 40 | 1,216 ms |
| `scenarios/overload/blocked-datagrams.toml` | 40 | 903 ms |
| 200,000 invalid datagrams per second at every port | 13 | 423 ms |

Earlier runs failed for three reasons. The overload signal took missing samples for a queue and postponed the retry: 2.3 s.
The scenario's fault targeted every validator, so subscribers probably followed paused ones: 3.7 s, against 1.4 s for the
first subscriber. And once the machine was saturated, so that even a run without faults had 5 s.

Kernel timestamps first identified stale datagrams. They use the wall clock, so the time since the last read replaced them.

## Roofline of a round

With 11 targets and three steps, the mean validator sends 33 signatures and 33 outcomes, and receives as many.

| per validator and round | floor | 0.2 | now |
| --- | --- | --- | --- |
| packets sent, calculated | 66 | about 99, with acknowledgements | 77, or 107 after a loss |
| system calls; `strace`, 64 validators on one machine | about 20 | 195 | 86 |
| of those, `epoll_wait` | 5 | 15 | 32 |
| core-ms | about 1.5, or 4.5 million cycles at 3 GHz | 6.8 | 9.5 at 79b424d |

The last row is `ordinary-network` before its handoff. Its floor is about 1 ms of curve arithmetic and 0.2 ms of encryption,
from the profile, and an assumed 2 µs for each of 132 packets. **The target of 5 core-ms is missed, and no run on those hosts
has shown the required 7.7.** The profile is flat: the kernel has 36% of the main thread, against 29% in 0.2, and no function
has over 5%. The cost appears to follow wake-ups, not system calls. Each redundant outcome, probe and timer wakes a process
whose caches its 16 neighbors have evicted. Fewer broadcasts per outcome would be the next step.

Each change by itself, with 100 validators on one heavily loaded machine, in three concurrent runs. Load merges wake-ups, so
these understate the differences.

| build | core-ms | KiB sent |
| --- | --- | --- |
| 0.2 | 5.1, 5.4, 5.3 | 29 |
| **the final rules, without loss** | 5.4, 5.7, 6.0 | 36 |
| copies to all targets | 5.8, 6.0, 6.0 | 46 |
| 16 probes per second instead of 8 | 6.7, 6.5; and 4.2 in a run that sent only 26 KiB | 36 |
| sleeping 0.5 ms within a burst of arrivals; not kept | 5.6, 5.8, 5.7 | 35 |

The threads that shared a broadcast's writes are gone, without a separate measurement; a broadcast is now four `sendmmsg`
calls. `TCP_QUICKACK`, `TCP_RTO_MIN_US` and the thin-stream options stay, since a network without UDP must be no worse than 0.2.

With 133 members killed, resolving and dialing them took 8% of a host. Their intervals now grow to 80 and 5 s, from 5 and 1 s.
