# Runs in regions on the way to 0.4

## Questions that need several machines

Each was written before its cluster started.

1. **What do the cluster's tunnels add?** Six hosts of 8 cores and three relay hosts. How much does a tunnel carry at an MTU of 1,500, how far apart do
   the clocks stay under chrony, and how much of a latency is `transit` when the hosts are nearly idle? Without that, a full-size figure cannot be attributed.
2. **Where does a height's time go at 400 and 1,000 members?** One machine of 32 cores cannot run 400 members at 100 ms, or 1,000 at all. 24 hosts of
   8 cores, as for the figures of 0.3.0, with `--trace`.
3. **Do the three bold rows meet their targets, alternating with 0.3.0 on the same machines?**
4. **Is the failed genesis of 1,000 the tunnels' limit or ours?** The same 1,000 members on 72 hosts of 3 cores have a third of the packets per tunnel. Written after run 2.
5. **What starts and sustains the collapse at 100 ms, and how much of the tail is the hosts'?** 33 hosts of 8 cores, of which the 24 least starved run
   validators and 3 the clients. First a bare three-step protocol, then traced runs without and with the handoff, then the packets of a start of 1,000.
6. **Is another shape of hosts a fairer test?** 17 members behind one tunnel have far fewer packets than the 100 Mbit/s that a validator may assume. The same build
   and bare protocol on 42 of 60 hosts of 4 cores, and on 72 of 99 hosts of 2 cores; and syncs on the root disk against the loop device.
7. **Does a genesis of 1,000 end once small messages travel in datagrams, and what limits it next?** 30 hosts of 8 cores, traced, with packets and metrics.
8. **Do budgets for retries end the collapse, and what is the next bottleneck?** The same hosts: `short-rounds-handoff`, and 1,000 members with a third paused.
9. **Do handoffs end with a realistic lead, at 400 and at 1,000, and what do they cost in latency and memory? Do the fault rows hold under the new rules?** Two deployments of 30 to 33 hosts.
10. **Do the rows with a third of 400 paused meet their targets on the merged build, alternating with 0.3.0?** Two deployments of 30 hosts, untraced.

## Method

Hosts are virtual machines with AVX-512 IFMA and Linux 7.3. Their traffic crosses a user-space tunnel with one thread, at an MTU of 1,500. Each region also
has a host of 2 cores with a relay and its clients. chrony keeps the clocks together. A sampler reads each host's counters every 5 s.
Latency is p50 / p99 / maximum in ms, after the scenario's warm-up. A breakdown is the mean of the traced paths.

## 1. The tunnels

Six hosts, at a6fc6fa0, before the new journal and collectors.

- One tunnel carried 865 Mbit/s of TCP inside a region. Offered 62,500 small datagrams per second, it delivered 51,500.
- After a run, every clock was within 0.2 ms of the first host's. Under run 2's saturation some were 5 to 13 ms off.
- Hosts lost up to 49% of their processor time to other guests in single intervals, although they were otherwise nearly idle.

| `small-committee`, cut to 250 rounds | Latency | Network | Syncs | Arithmetic | Queueing |
| --- | --- | --- | --- | --- | --- |
| a6fc6fa0, traced | 422 / 542 / 592 | 340 | 36 | 4 | 46 |
| 0.3.0 | 508 / 731 / 810 | | | | |

So these hosts add about 45 ms of queueing and 35 ms of syncs to a height even with 8 validators each.

## 2. First full-size runs

4ca919dc with the first version of the standing collectors, before admission control and the aggregated check. One traced run each.

| Scenario | Latency | Genesis | Network (floor) | Syncs | Arithmetic | Queueing | core-ms; KiB per round |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `all-present` | 221 / 318 / 355 | 68 s | 151 (143) | 22 | 9 | 41 | 13.7; 10.0 |
| `third-paused` | 438 / 603 / 639 | 27 s | 318 (320) | 50 | 5 | 70 | 16.6; 11.9 |
| `short-rounds-handoff` | 9,381 / 19,751 / 20,895; it carried over | 108 s | 300 (320) | 968 | 1,153 | 7,296 | 20.0; 75.6 |
| 1,000 members | no genesis in 300 s | | | | | | |

**With a third paused, the route is at the floor, and the slowest host decides.** From a vote quorum to its partial, the median member took 4 ms and the
99th percentile 45 ms; from a certificate to its acknowledgement, 2 and 28 ms. Each step waits for the slowest of 267. Two hosts, which lost 27% and 19% of
their time to other guests, sent 47% of the last signatures.

**The collapse at 100 ms had a trigger in the testbed and a cause in the product.** Until round 100 heights took 200 to 320 ms. One host had
learned of the chain's start 18 s late, over a connection without a timeout, so its 11 running members had no blocks when the 133 were paused. The quorum was
missing for 7.6 s. The testbed now retries, and fails a run with such a host. But the backlog then took 120 s to drain. All 267 members sent every outcome of the
heights that had timed out, the tunnels saturated, and each step took seconds, which timed out again.

**At 1,000 the Open was decided after 271 s.** Before any dealing, each validator sent about 1,100 packets of 80 bytes per second, 430 of them datagrams.
With 42 validators per host that is the tunnel's limit, at only 27 Mbit/s. The rate did not fall in 280 s. Members endorsed 9.6 drafts each.

**A genesis of 400 depends on its slowest host.** When 11 to 14 members acknowledged late, dealers waited 54 s before encrypting to them.

Wrong guess: TCP's segment counters suggested idle chatter between validators. They include the tunnel's own connections.

## 3. 1,000 members on 72 hosts

085adbd8 with the collectors of 1a9e582e, traced, without a handoff. The genesis took 55 s, and the packet storm did not start, so the tunnels' limit
decides whether it does. With all present, the median was 294 ms, on hosts that were 40% busy.

Pausing 333 members at height 150 hit 5 of the 10 standing collectors. Heights 156 to 162 took 380 to 470 ms again, but each step kept 8 to 16 collectors. The hosts
became 80 to 95% busy, more sources timed out, and height 180 had about 40 collectors and height 210 all 667. The latency reached 36 s, and 155 of 450 heights were
missing at the end. This led to the commit "Do not let busy hosts widen every position".

## 4. Alternating with 0.3.0

Four deployments of 24 hosts at once, untraced but for the first of 1,000. The new build is e27af871 with the collectors of 39695aa7, and d4583cac for 1,000. Both precede that fix.
The testbed's feeder keeps 32 blocks in flight for both releases. The slowest host of a run lost 39 to 62% of its time to other guests.

| Deployment | Scenario | Build | Genesis | Latency | core-ms; KiB per round |
| --- | --- | --- | --- | --- | --- |
| 1 | `third-paused` | new | 17 s | 442 / 1,261 / 1,530 | 15.4; 14.1 |
| 1 | | 0.3.0 | 386 shares after 300 s | not started | |
| 1 | | new | 384 shares after 300 s | not started | |
| 1 | | 0.3.0 | unfinished when the machines were returned | | |
| 2 | `short-rounds-handoff` | new | 15 s | 588 / 14,243 / 15,051; 53 heights missing | 11.5; 48.6 |
| 2 | | 0.3.0 | 56 s | 1,061 / 14,587 / 15,560; 65 missing | 9.5; 48.2 |
| 2 | | new | 14 s | 1,245 / 5,390 / 6,369 | 12.0; 54.9 |
| 2 | `all-present` | new | 15 s | 255 / 385 / 467 | 13.6; 11.2 |
| 3 | `short-rounds-handoff` | 0.3.0 | 383 shares after 300 s | not started | |
| 3 | | new | 208 s | 9,574 / 17,430 / 17,907; 33 missing | 15.2; 54.3 |
| 3 | | 0.3.0 | unfinished when the machines were returned | | |
| 4 | 1,000 members, twice | new | no share in 240 and 300 s | | |

No run at 100 ms completed its handoff. Before it, the first had windows of 465 / 692 and 448 / 647, against 785 / 1,390 and 924 / 1,573 for 0.3.0.

**A mistake in the method.** The chain starts only when every member without a fault has its share. Three geneses ended with 14 to 17 members still lacking theirs, about
one host's worth, and so wasted 300 s each. That left fewer than the three runs per build that were planned. A starved host should have been replaced before the runs.

## 5. One machine with emulated regions

An idle EPYC of 32 cores without IFMA, three alternating runs of f03ac8ca and 0.3.0. Five scenarios of 49 members ran at once on one disk: the first three on 8 cores each, the others on 4.

| Scenario | Floor | f03ac8ca | 0.3.0 |
| --- | --- | --- | --- |
| `small-committee` | 330 / 330 | 364 / 382 / 398; 364 / 383 / 402; 361 / 371 / 377 | 482 / 1,015 / 1,224; 520 / 1,164 / 1,394; 479 / 1,022 / 1,196 |
| `leader-power-loss` | 160–300 / 330 | 354 / 2,455 / 2,774; 415 / 4,416 / 4,791; 331 / 659 / 841 | 385 / 987 / 1,521; 426 / 794 / 1,399; 363 / 663 / 961 |
| `long-outage`, from round 25 to 625 of 640: heights missing 18 s after it | | 256; 254; 214 | 398; 403; 375 |
| `eight-sites` | 76 / 142 | 173 / 236 / 247; 231 / 295 / 305; 170 / 239 / 407 | 209 / 289 / 335; 267 / 360 / 401; 256 / 311 / 336 |
| `eight-sites-third-paused` | 330 / 386 | 372 / 542 / 567; 384 / 487 / 640; 372 / 509 / 562 | 439 / 575 / 633; 440 / 614 / 668; 423 / 530 / 634 |

In `small-committee` a round took 7.1 to 7.7 core-ms and 6.3 to 7.1 KiB, against 9.9 to 10.6 and 13.

**The emulator.** Its error was 0.17 to 0.22 ms at p50 and 6 to 10 ms at p99 in the new build's steady scenarios, where a round's burst fills the cores. It passed up to
98,000 packets per second on 8 shared cores without an overflow; its own limit was not measured. In the two bad runs of `leader-power-loss`, and during the backlog, its p99 error was
80 to 876 ms. So those runs saturated their cores: they show the same feedback as run 3, with twice the packet rate of 0.3.0, and are no measure of the protocol's delay.

## 6. After "Do not let busy hosts widen every position"

`short-rounds-handoff`, once on each of two new deployments, to see whether that commit ends the collapse. It does not. Both carried over, and both geneses took 18 s.

| Latency | The first two windows | core-ms; KiB per round |
| --- | --- | --- |
| 635 / 9,463 / 10,021 | 532 / 820; 585 / 1,113 | 11.9; 49.5 |
| 13,240 / 31,002 / 31,763 | 539 / 9,057; 13,422 / 31,531 | 14.1; 53.3 |

The second collapsed about 40 s before its handoff was due. The runs were not traced, so the remaining cause is unknown. The slowest host lost 50 to 60% of its time to other
guests in most sampled intervals. The handoff's lead of 70 s is short too: 0.3.0-pre needed about 70 s with 133 absent at this MTU.

`overload/long-round-trip` with 7 members had a window of 5,041 ms against its limit of 5,000, in one run on a loaded machine. Its clients are now 500 ms from the validators, which
the former `links` did not delay. The limit is unchanged.

## 7. The collapse at 100 ms, traced

93829122 with `activity.csv`, on the 24 least starved of 33 hosts. A host's rank is how late its processors woke during 12 s of the bare protocol below. That predicts
little: the hosts that later lost 20 to 30% of their time had ranked well, and which ones do changes by the minute.

**The floor of these hosts.** A C program sends 180-byte datagrams through three steps, with 264 members, one collector per step and region, and two copies of everything.
It has no cryptography. 100 rounds at 100 ms:

| Bare protocol | p50 / p99 / maximum |
| --- | --- |
| The network alone, computed | 330 / 330 / 330 |
| No syncs | 343 / 366 / 376 |
| Two syncs | 364 / 398 / 410 |
| The same on all 33 hosts | 376 / 428 / 435 |
| The same on the 24, with a spinning thread on every processor | 359 / 388 / 399 |

`short-rounds-steady` took 431 / 647 / 762: network 316, syncs 58, transit 45, feed 10 and 15 for the rest. From a vote quorum to its partial, the 99th percentile was 4 ms on the
best hosts and 93 to 155 ms on the four worst. With spinning threads it took 479 / 866, and hosts stalled for up to 94 ms, so keeping processors awake is no remedy.
The tunnel's priority was not tried: its process belongs to the cluster.

**The resource is packets per host.** A starved host's tunnel drops packets above about 20,000 per second each way, and a good one's above 45,000. Processors stayed 30 to 50% idle.
The queueing delay stayed at 20 to 50 ms, so only 3 to 20 of 293 members counted as congested, and neither the overload rule nor the brake engaged.

| Messages per member and second | All | Votes | Their retries | Timeouts and their retries | Backups | Outcomes |
| --- | --- | --- | --- | --- | --- | --- |
| Steady | 190 | 50 | 0 | 0 | 0 | 60 |
| A member on the host that dropped packets, at second 6 | 2,350 | 180 | 750 | 580 | 235 | 170 |
| Every member, in the second after the pause | 1,617 | 241 | 366 | 417 | 150 | 178 |

1. At round 0 every member polled all its peers, which is 800 messages per second. One host dropped packets.
2. Its 17 members timed out, and retried every open height to `f + 1` reserves. That offered 30,000 to 55,000 packets per second, so it lasted, although the chain was on time.
   They also made every position wide for everyone: 395 of 400 members sent receipts.
3. At the pause these members became necessary, and all did the same. The latency reached 5 s.
4. The handoff ran every tunnel at 80 to 95%, with 1.5 MB/s per member. The latency rose from 440 to 600 ms. Then one host dropped packets, and the same retries followed, for
   8.6 s of latency. Stalled members still sent 1.0 to 1.3 MB/s of completions. The handoff was endorsed 45 s after its Open, but undecided 20 s later, and carried over.

The testbed's own threads took 5 to 7% of one core per host, and its requests under 100 packets per second.

**A start of 1,000** sent 20,000 to 49,000 TCP packets per host and second for 35 s. Each member sent 630 polls, statuses and inventories per second, and then 100 registrations,
each on a new stream: a host had 80,000 sockets. Probes came in bursts of 300 to 400 per member and second. From second 40, 22 hosts were calm, but two starved ones stayed at
30,000 packets per second, up to 40% of them retransmissions. No Open was decided in 65 s.

## 8. Other shapes of hosts

The same build, with the data on the root disk. The earlier runs kept it on a loop device, through which a sync takes more wake-ups.

| Hosts | Bare, root disk | Bare, loop device | `short-rounds-steady` |
| --- | --- | --- | --- |
| 42 of 60, with 4 cores | 351 / 397 / 421 | 356 / 413 / 475 | 454 / 706 / 933 |
| 72 of 99, with 2 cores | 356 / 400 / 428 | 363 / 482 / 538 | 9,845 / 17,072 / 17,360; 89 heights missing |

Wrong guess: fewer members per tunnel would be fairer. A machine that nears its share of processor time is stopped for about 22 ms at a time, and more machines include more starved
ones. On 2 cores the pause alone started a collapse that never ended, with few dropped packets and 1,300 to 1,650 messages per member and second. Later runs use 24 hosts of 8 cores and the root disk.

## 9. Each change's first run

One traced run each, on a new set of hosts, so differences below about 30 ms at p50 and 200 ms at p99 mean nothing. The messages per member do not depend on the hosts.

| Build: 93829122 and | Scenario | Latency | Genesis | Messages per member and second |
| --- | --- | --- | --- | --- |
| nothing | `short-rounds-steady` | 431 / 647 / 762 | 17 s | 190 to 270 |
| nothing | `short-rounds-handoff` | 455 / 8,067 / 8,627; it carried over | 15 s | up to 1,617 |
| nothing | 1,000 members | | none in 65 s | |
| small messages in datagrams, and a window for dials | 1,000, a third paused, no handoff | 414 / 747 / 849 | 54 s | |
| those, and budgets for retries; some hosts lacked IFMA | the same | 449 / 763 / 875 | 75 s | 80 to 115 |
| the same | `short-rounds-steady` | 404 / 522 / 575 | 17 s | 140 to 160 |
| those, and a brake on finality's latency | `short-rounds-handoff` | 431 / 1,156 / 1,573; it carried over | 15 s | 125 to 270 |

No host dropped a packet in the steady state any more. The handoff no longer collapsed, but its completions moved at 0.2 to 0.55 MB/s, and were unfinished after 63 s.

| Mean ms above the network, in rows 6 and 5 | 400 | 1,000 |
| --- | --- | --- |
| From the block's release to the last vote | 9 | 23 |
| To and in the three collectors | 21 | 32 |
| From two outcomes to their last member | 21 | 48 |
| That member's verification and sync: partial; acknowledgement | 19; 10 | 30; 19 |

At 400, one host with 34% steal sent 40% of the last signatures.

**A fault of the testbed.** It scraped the metrics of all validators in the same round, every 20 rounds. At 1,000 that took 0.3 to 0.4 core-s per host. They now take turns.

**A mistake in the method.** A change to the collection script was not rehearsed, and lost the hosts' data of the fourth row, which had to be repeated.

## 10. Realistic leads, and the fault rows

704ef16a with the collectors of 4fcd4fa0 and the ceremonies of 119e141a, once each, on two deployments of 33 hosts. A lead is half of an epoch, so a run would idle through the other half.
The first two rows therefore used a build whose lead is all but 400 heights of the epoch, and were traced. A host's rank now also counts its steal in the run before.

| Scenario | Latency | Handoff | Genesis | Memory: median; peak | Worst host's steal |
| --- | --- | --- | --- | --- | --- |
| 400 at 100 ms, a third paused, a lead of 170 s | 369 / 599 / 892 | 101 s; 28 MB, 2.7 core-s | 17 s | 46; 88 MiB | 19% |
| 1,000 at 200 ms, a third paused, a lead of 600 s | 475 / 2,508 / 4,689 | carried over | 58 s | 107; 216 MiB | 23% |
| `all-present` | 167 / 276 / 340 | | 16 s | 29; 47 MiB | |
| `leader-power-loss` with 400 members | 227 / 470 / 582 | | 21 s | 30; 47 MiB | |
| `dishonest`, a lead of 40 s | 540 / 1,587 / 1,870 | 25 s | 20 s | 42; 73 MiB | 21% |
| `forks`, a lead of 40 s | 532 / 1,762 / 2,076 | carried over | 16 s | 46; 87 MiB | 36% |

**At 400 the median is at the hosts' floor.** The mean path was network 317, syncs 18, arithmetic 4 and queueing 41 ms. The bare protocol on all of that deployment's hosts took 371 / 434.
Calm seconds had a median of 358 and a maximum of 372.

**At 1,000 the plan used up the lead.** The Open came 18 s into it. Dealings took until second 170 at 0.3 MB/s, and completions until 520 at 0.4 to 0.5 MB/s. The first candidate followed 48 s before the
deadline, at which 662 members were sending endorsements and 369 still fetched contributions. The peak of 4.7 s fell in the dealings. Its slowest paths all crossed one host, which then lost 75% of its time.
The messages rose to 350 per member and second, and the backlog drained.

**Short leads still saturate.** Both peaks of the last two rows came 4 to 7 s after the Open. In `dishonest` a host then received up to 290 Mbit/s, and the tunnels dropped 36,000 packets per second.
Outside the ceremony `forks` had windows of 820 and 827 at p99. `dishonest` had a median of 700 for 45 s, and then of 420.

## 11. Alternating with 0.3.0

0abeadc9 with the collectors of 0b7c83e2, the brake of ca6a6592 and the hints of ed59d763, but without the batching of backlogs. Untraced, on two deployments of 30 hosts. Each run of 0.3.0 had the hosts of the run before it.

| Scenario | Build | Genesis | Latency | core-ms; KiB per round | Worst host's steal |
| --- | --- | --- | --- | --- | --- |
| `third-paused` | new | 18 s | 408 / 516 / 598 | 10.0; 9.9 | 41% |
| | 0.3.0 | none in 170 s | | | 60% |
| | new | 19 s | 384 / 440 / 488 | 9.4; 9.8 | 20% |
| | 0.3.0 | 78 s | 473 / 673 / 763; stopped after its last height | 15.5; 30.9 | 35% |
| | new | 17 s | stopped at height 9 | | 39% |
| `short-rounds-handoff` | new | 18 s | 426 / 978 / 1,763; it carried over | 8.8; 29.4 | 39% |
| | 0.3.0 | none in 235 s | | | 39% |
| | new | 18 s | 390 / 626 / 897; stopped at height 1,096 | 9.4; 38.1 | 27% |

The failed geneses of 0.3.0 used the time that the third runs needed. The bare protocol on all 30 hosts took 395 / 482 and 377 / 441.

**The remaining distance.** With a third paused, the median is 5 to 45 ms above the bare protocol's on selected hosts, and p99 40 to 120 ms; it follows the worst host's steal. The targets' p99 of 430 is 32 ms above that bare p99.
At 100 ms the windows before the handoff had a p99 of 470 to 570, and the peak again came 7 s after the Open, in the dealings. A lead of 70 s is too short for these tunnels with 133 absent.

**Not measured:** `ordinary-network`, 100 Mbit/s per host, `oversized-chunks`, and the handoff of 1,000 without the brake that slowed it in run 10.

## 12. The published figures of 0.4.0-pre

[Later runs](where-the-time-goes.md) replaced these tables.

### On 24 hosts of 8 cores

These are shared virtual machines with AVX-512 IFMA, in three regions. Of 30 or 33, the 24 that had lost the least time to other guests ran the validators. The slowest still lost 19 to 41% of a run,
and its user-space tunnel drops packets above about 20,000 per second. With a third paused, every step waits for that host. So a bare protocol of three steps and two syncs, without cryptography,
takes 364 / 398 on such hosts, where the floor is 330 / 330. With all present the floor is 120 / 190.

| Scenario | Each run's latency | 0.3.0, alternating | Target |
| --- | --- | --- | --- |
| `all-present`: 400 at 500 ms | 167 / 276 / 340 | | 210 / 280 |
| `third-paused`: 400 at 500 ms | **408 / 516** / 598; 384 / **440** / 488 | no genesis in 170 s; 473 / 673 / 763 | 390 / 430 |
| 400 at 100 ms, a third paused through a handoff with a lead of 170 s† | 369 / **599** / 892 | | 400 / 500 |
| `short-rounds-handoff`: the same with a lead of 70 s | **426 / 978** / 1,763, **and it carries over**; 390 / **626** / 897, stopped after 110 of 150 s | no genesis in 235 s | 400 / 500 |
| `thousand-validators`: 1,000 at 200 ms, a third paused, a lead of 600 s† | **475 / 2,508 / 4,689; violates P6, and carries over** | | 430 / 550 |
| `leader-power-loss` with 400 members at 100 ms | 227 / 470 / 582 | | maximum 800 |
| `dishonest`, with a lead of 40 s | 540 / **1,587** / 1,870 | | p99 650 |
| `forks`, with a lead of 40 s | 532 / **1,762 / 2,076; violates P6, and carries over** | | p99 800 |

† Traced, on a build whose lead may exceed half an epoch, which shortens the run. A 6-hour epoch has a lead of 30 minutes.

No height was missed. Each maximum above 1 s in the table fell in a handoff's dealings. `ordinary-network`, hosts limited to 100 Mbit/s and `oversized-chunks` have not been measured on several hosts.

| Mean [critical path](../../docs/testbed.md#critical-paths) of the rows marked †, ms | Network | Syncs | Arithmetic | Queueing |
| --- | --- | --- | --- | --- |
| 400 at 100 ms | 317 | 18 | 4 | 41 |
| 1,000 at 200 ms | 299 | 58 | 9 | 210 |

### On one machine

49 members run in emulated regions, on an EPYC without IFMA: on 8 cores at 100 ms rounds, and on 4 at 500 ms. Three runs alternated with 0.3.0, all five scenarios at once on one disk.
The second and third rows saturated their cores, which delayed the emulator too. All precede the budgets for retries.

| Scenario | Floor | Latency | 0.3.0 | Target |
| --- | --- | --- | --- | --- |
| `small-committee`: 100 ms, a third paused | 330 / 330 | 361–364 / 371–383 / 377–402 | 479–520 / 1,015–1,164 / 1,196–1,394 | 380 / 430 |
| `leader-power-loss`: 100 ms | | **maximum 841–4,791; violates P6 in two runs** | maximum 961–1,521 | maximum 800 |
| `long-outage`: 100 ms, 40% down for 60 s | | **214–256 of 640 heights remain after 18 s** | 375–403 remain | none after 10 s |
| `eight-sites`: 500 ms | 76 / 142 | 170–231 / **236–295** / 247–407 | 209–267 / 289–360 / 335–401 | p99 200 |
| `eight-sites-third-paused`: 500 ms | 330 / 386 | 372–384 / **487–542** / 562–640 | 423–440 / 530–614 / 633–668 | p99 493 |

### Ceremonies

These are runs on those 24 hosts. A handoff spreads its traffic over its lead, so a longer lead makes it slower and lighter.

| | 400 members | Target | 1,000 members | Target |
| --- | --- | --- | --- | --- |
| Genesis | 16 to 21 s in ten runs; 0.3.0 finished one of three, in 78 s | 30 s | 54, 58 and 75 s | 180 s |
| A handoff with a third absent | 101 s of a lead of 170 s | | **unfinished after 545 s** | a handoff |
| Its cost per validator | 28 MB received, 2.7 core-s | | | 170 MB |
| Memory: without a handoff; peak | 29 to 33; 88 MiB | | 36; 216 MiB | 48; 256 MiB |
