# Where the time goes

## Questions that need several machines

Each was written before its cluster started.

1. **Where do a height, a genesis and a handoff spend their time at full size, on 27a766a0?** No cluster has run that code, and one machine can run neither 1,000 members nor 400
   at 100 ms. Two deployments of 24 hosts of 8 cores, traced: 1,000 at 200 ms and 400 at 100 ms, each with a third paused through a handoff.
2. **How much of that is the starved hosts, and do the first changes end the handoffs?** The run of 1,000 on the 24 least starved of 33 hosts, after a bare protocol on the same hosts.
3. **What are the figures of 0.4.0, and do its promises hold when a third of the hosts lose power, or a region is cut off?** Five deployments of 24 or 27 hosts and one of 6, at once, each returned when its runs end.
4. **Does every fault scenario pass with 400 validators on real disks?** Seven deployments of 3 or 8 hosts in one site, since no idle machine of 32 cores was available.
5. **Are those failures the tunnels' or ours?** `relay-restarts` and `complaint-storm` on one machine of 32 cores, which has no tunnel.

## Method

Hosts are shared virtual machines of 8 EPYC cores with AVX-512 IFMA, whose traffic crosses a user-space tunnel at an MTU of 1,500. Three regions have round trips of 80, 160 and 220 ms and 0.2% loss.
Each also has a host of 2 cores with a relay and its clients. chrony keeps the clocks together, and a sampler reads each host's counters every 2 s. Validators keep their data on the root disk.
Traced runs use `committee.handoff_lead`, which leaves 60 or 80 s before the lead instead of half an epoch. Latency is p50 / p99 / maximum in ms.

**The limits** are computed:

- A height: the network's [floor](../../docs/testbed.md#the-floor) of 330 ms, two syncs of 0.5 ms, three combinations (1.5 ms for 267 signatures, and proportionally more for 667), and three steps in which a host's
  members share its cores for 0.4 ms each.
- A genesis: the user time that its validators were measured to need, spread over all 192 cores, plus ten round trips of 220 ms. So this limit takes the present code's arithmetic as given.
- A handoff: the larger of two times. One is the 28 or 183 MB that each process needs, through a tunnel of 45,000 full packets per second. The other is the arithmetic threads' time, spread over all cores.
  A handoff does not aim at this limit: it spreads its downloads over 70% of its lead, so as not to delay heights.

**The shares** are measured in each validator's process, for the first 90% to reach a step, from the step before. Computing is user time, sending is kernel time, and disk is the time with a journal write pending.
A process's threads add up, and the rest is waiting.

## 1. On 27a766a0, on unselected hosts

One traced run each, with a third paused.

| | 1,000 at 200 ms | Limit | 400 at 100 ms | Limit |
| --- | --- | --- | --- | --- |
| A height | 703 / 5,838 / 7,077 | 347 | 539 / 1,019 / 1,477 | 338 |
| The same before the lead, by window: p50; p99 | 450 to 497; 678 to 687 | | 442 to 447; 723 to 823 | |
| The genesis | 62 s | 12 s | 26 s | 4 s |
| The handoff | **carried over** after 563 s | 86 s | **carried over** after 142 s | 7 s |

| Mean critical path, ms | Total | Network | Computing | Disk | Waiting: for the block; in transit; in validators; for delivery |
| --- | --- | --- | --- | --- | --- |
| 1,000, the middle 10% | 703 | 284 | 13 | 69 | 66; 209; 49; 13 |
| 1,000, the slowest 1% | 6,545 | 430 | 133 | 546 | 59; 3,600; 1,760; 18 |
| 400, the middle 10% | 540 | 301 | 12 | 79 | 23; 98; 20; 8 |
| 400, the slowest 1% | 1,139 | 187 | 42 | 228 | 193; 370; 101; 18 |

| Step | 1,000: half / 90% / last, s | Computing / sending / disk / run queue, % | 400: half / 90% / last, s | The same shares | The rest waits for |
| --- | --- | --- | --- | --- | --- |
| Genesis: has the Open | 29.1 / 29.3 / 30.5 | 4.0 / 2.3 / 0.1 / 39 | 8.9 / 9.0 / 10.0 | 4.7 / 3.5 / 0.3 / 14 | connections and registrations |
| has acknowledged | 46.9 / 51.7 / 53.1 | 2.2 / 1.1 / 0 / 5 | 13.6 / 14.3 / 14.7 | 2.6 / 1.9 / 0 / 4 | the dealers' contributions |
| has `q` complete dealings | 56.8 / 57.4 / 57.9 | 2.5 / 0.7 / 0 / 1 | 22.7 / 23.3 / 23.7 | 1.4 / 0.8 / 0 / 0 | the others' acknowledgements |
| has the Activate | 57.9 / 58.0 / 58.3 | 3.9 / 2.4 / 2.4 / 23 | 23.3 / 23.4 / 23.7 | 6.2 / 3.6 / 2.3 / 14 | agreement |
| has its share | 58.4 / 59.1 / 61.5 | 9.1 / 2.8 / 0.1 / 84 | 23.4 / 24.0 / 24.8 | 8.1 / 3.8 / 0 / 15 | a processor |
| Handoff: has the Open | 17.0 / 17.2 / 18.8 | 3.0 / 1.5 / 4.6 / 10 | 5.5 / 5.6 / 5.7 | 3.4 / 2.1 / 5.5 / 4 | the lead, and then absent members' keys |
| has `q` complete dealings | 301.2 / 302.0 / 302.5 | 5.0 / 2.2 / 6.2 / 22 | 63.1 / 63.6 / 63.9 | 8.0 / 3.8 / 8.7 / 14 | paced dealings, and the slowest receivers |
| has endorsed | 546 / 557 / **399 of 667 by 563** | 10.2 / 3.0 / 4.6 / 29 | 95 / 97 / **263 of 267 by 142** | 9.4 / 3.5 / 7.0 / 10 | paced completions |

**Why the last were last: slower machines.** With exactly `q` members, each step waits for all. At 1,000, three hosts lost 56, 36 and 28% of their time to other guests, against a median of 8%. They sent 66% of the
last signatures, and 79% of those of the slowest 1%. At 400, three hosts with 43 to 52% sent 77%, and 94%. Their members were also the last to endorse. Within a ceremony's other steps the tail is 1 to 3 s.

**What is ours.**

- The median host was 30 to 50% idle, and its tunnel carried at most 152 Mbit/s. Completions moved at 0.47 MB/s at most while no member was braked, so the plan left no slack for the 80 s in which the brake had slowed the dealings.
- At 400, members of the host with up to 67% steal were braked to 100 kB/s, and four of them never endorsed. The other 263 had waited for them since second 97.
- During a ceremony, a final height costs the main thread 1.4 to 1.8 ms instead of 0.5 at 1,000, and 0.8 instead of 0.3 at 400.
- From its Open on, a genesis mostly waits.

## 2. With a first change to the pacing, on selected hosts

8cf2ec3a, with a brake that sheds uploads first. One traced run of 1,000, on each region's 8 of 11 hosts that had lost the least time in a probe of 6 s.
A bare protocol in C, with three steps, two syncs and no cryptography, took 348 / 360 / 361 on them just before.

The latency was 483 / 1,558 / 2,399, and the genesis took 56 s. The handoff had `q` complete dealings at second 214, and half and 90% of the endorsements at 496 and 505.
It **carried over** with 663 of 667. The missing four, and the last 14, were on one host, which then lost 27 to 35% of its time. From second 320 no member was braked and the hosts were 45% idle,
yet completions moved at 0.5 MB/s.

Wrong guess: a probe would exclude the starved hosts. It removed those that were starved then, but three hosts that had lost about 1% or less in it later lost 35 to 56% for a minute or two.
Windows without such a host took 432 / 514, at the full rate of the downloads.

## 3. On the release's code

ed72e56e, on each region's 8 of 9 hosts that had lost the least time; the power cut, `oversized-chunks` and the run at 100 Mbit/s had no spare hosts. [Performance](../../docs/performance.md#regions) has all runs.
These are the two traced ones. The limits are those of run 1.

| | 1,000 at 200 ms | Limit | 400 at 100 ms | Limit |
| --- | --- | --- | --- | --- |
| A height | 513 / 5,125 / 7,256 | 347 | 430 / 907 / 1,355 | 338 |
| The bare protocol on the same hosts, for 10 s | 366 / 408 / 436 | | 354 / 395 / 405 | |
| The genesis | 69 s | 12 s | 17 s | 4 s |
| The handoff, from the start of its lead | 511 s | 86 s | 92 s | 7 s |

| Mean critical path, ms | Total | Network | Computing | Disk | Waiting: for the block; in transit; in validators; for delivery |
| --- | --- | --- | --- | --- | --- |
| 1,000, the middle 10% | 514 | 300 | 7 | 42 | 24; 113; 20; 9 |
| 1,000, the slowest 1% | 5,757 | 331 | 91 | 448 | 42; 1,730; 3,094; 21 |
| 400, the middle 10% | 430 | 315 | 5 | 32 | 12; 57; 4; 5 |
| 400, the slowest 1% | 1,022 | 172 | 24 | 363 | 29; 345; 55; 35 |

| Step | 1,000: half / 90% / last, s | Computing / sending / disk / run queue, % | 400: half / 90% / last, s | The same shares | The rest waits for |
| --- | --- | --- | --- | --- | --- |
| Genesis: has the Open | 35.4 / 35.6 / 39.7 | 3.1 / 1.9 / 0.1 / 31 | 5.2 / 5.3 / 5.8 | 6.0 / 4.8 / 0.3 / 19 | connections and registrations |
| has acknowledged | 54.3 / 59.1 / 60.5 | 1.9 / 1.1 / 0 / 6 | 10.9 / 11.6 / 11.9 | 2.1 / 1.5 / 0 / 2 | the dealers' contributions |
| has `q` complete dealings | 65.3 / 66.0 / 66.9 | 1.7 / 0.7 / 0.1 / 1 | 14.1 / 14.9 / 15.2 | 1.6 / 0.9 / 0.1 / 0 | the others' acknowledgements |
| has the Activate | 66.0 / 66.1 / 67.0 | 2.6 / 1.9 / 1.2 / 15 | 15.0 / 15.1 / 15.2 | 3.8 / 3.8 / 3.0 / 13 | agreement |
| has its share | 66.3 / 67.1 / 68.3 | 7.4 / 3.5 / 0 / 72 | 15.1 / 15.4 / 16.6 | 5.2 / 5.0 / 0.1 / 24 | a processor |
| Handoff: has the Open | 16.6 / 16.8 / 18.9 | 2.8 / 1.5 / 2.6 / 10 | 6.0 / 6.1 / 6.2 | 3.3 / 2.3 / 4.7 / 6 | the lead, and then absent members' keys |
| has `q` complete dealings | 149.5 / 151.1 / 152.0 | 4.7 / 2.3 / 3.6 / 20 | 41.6 / 42.3 / 42.9 | 6.4 / 3.9 / 6.3 / 10 | paced dealings |
| has endorsed | 398 / 406 / **508** | 7.2 / 2.7 / 2.9 / 21 | 87.5 / 88.6 / 91.1 | 7.0 / 3.3 / 4.9 / 7 | paced completions |
| has the Activate | 510.5 / 510.8 / 511.5 | 4.3 / 1.5 / 3.4 / 11 | 91.4 / 91.5 / 91.6 | 2.9 / 1.8 / 3.5 / 4 | the last endorser |

The last column is read from the protocol's order and `activity.csv`; only the shares are measured. A host has 28 running members on 8 cores at 1,000, so a member's fair share is 29% of a core.

**Why the last were last.** At 1,000, the long tail of the endorsements was 102 s. Of the last 66 members, 50 were on the two hosts that lost 25% of their time, against a median of 7%. At 400, the two hosts that sent 46% of the
last signatures had lost 40 and 30%. The untraced run of 1,000 had most of its sampled endorsements near second 430, and carried over while one host lost about 50% for six minutes.

**What the changes gained.** Half of the endorsements of 1,000 came at second 398 instead of 546 and 496, and those of 400 at 88 instead of 95. The hosts differed, and each is one run, so the latencies of the three series do not compare.
`forks` now hands off, and the backlog of a 60 s outage takes 5 s.

**What stands in the way.**

- The median height is within twice its limit, and p99 is not. Every step needs all `q` members, and on these hosts one is always slow: the untraced run of 1,000 had windows with a p99 of 469 to 2,120 ms before its lead,
  while the median host was about 80% idle. No run had dedicated hosts, so these runs do not show that the targets hold there.
- Not all of it is the hosts'. The peaks of both runs of 1,000, of 7.3 and 4.7 s, came as the endorsements ended. In that minute of the traced run, the median tunnel dropped 579 packets per second, at a mean of only 17,000.
  That suggests a burst of ours, which was not traced to a message. Two thirds of the slowest paths' last signatures came from one host.
- A handoff is 6 to 13 times its limit by design, since it paces its downloads. It has no remedy for a slow endorser when exactly `q` are present: 0.3.0 ended its one handoff of 400 at 100 ms, and this release two of three.
- A genesis is 4 to 6 times its limit, and mostly waits after its Open. No shorter one was tried, since it meets its target.
- During a ceremony of 1,000, a final height still costs the main thread 1.0 to 1.6 ms instead of 0.4. The cause was not found.

**Mistakes in the method.** Only two validators' logs per host were kept, so that of the member that failed P7 after the power cut is lost. The budget allowed two runs of 1,000 and one of most other rows, instead of three.

## 4. The fault scenarios with 400 validators

ed72e56e, once each, with unchanged limits, on real disks in one site at an MTU of 60,000. Scenarios with a handoff had 8 hosts of 8 cores, and the others 3. `oversized-chunks` is in run 3, and `resizing` has a fixed size.
**Six of 23 passed.** P1, P2, P3, P5 and API passed in all.

| Verdicts that failed | Scenarios |
| --- | --- |
| None | `baseline`, `bad-partials`, `below-quorum`, `collector-kills`, `partitions`, `targeted-pauses` |
| P6, with the worst window's p99 | `rolled-back-disks` 2.7 s, `fork-backlog-burst` 6.1 s, `power-loss` 7.4 s, `forks` 8.0 s |
| P6, and `run`, since members ended without a share | `disk-faults` 10.9 s, `wiped-disks` 45 s |
| P8 and `run`: every handoff carried over | `cheating-dealers`, `complaint-storm`, `dishonest-handoff`, `turnover` |
| Those, and P6 with 2.2 to 3.4 s | `absence-and-disk-loss`, `absent-members`, `exact-quorum`, `false-accusers`, `handoff-crash-points` |
| P6, P7 and `run` | `relay-restarts`: finality was 66 s behind, so the last power loss came late. The run ended at height 90 of 123, with 242 members reporting a share and others still recovering |
| P4 and `run` | `handoff-kills`: no handoff ended |

**That P4 verdict is the testbed's fault.** Each host triggers an `at_phase` fault by itself, and only one of eight triggered the last. Its census so covered 55 disks, each of which had every height. The five censuses of all
hosts, and the final one, found every height on at least 358 disks. The testbed is not fixed.

**A mistake in the method.** These hosts were too few: 55 to 133 validators shared a tunnel, and a larger MTU does not help small datagrams. In the five failed runs whose counters were read, the tunnels carried 30,000 to 70,000 packets
per second and dropped thousands. So the series does not show that the scenarios pass on adequate hosts, nor does it separate the tunnels' limit from a regression. It does show that a packet limit still turns forks,
restarts and complaints into a lag of up to a minute.

## 5. Two of them on one machine

The same build, once each, on 32 cores with IFMA and one real disk.

- `complaint-storm` passed every verdict. Its handoff took 26 s, where [0.2](release-runs-0.2.md) took 10 s on other machines, and its worst window had a p99 of 551 ms. So the tunnels explain its failure above, but little of the lead is left.
- `relay-restarts` certified every height, and all 400 members ended with a share. It **failed P6** alone, with a p99 of 11.9 s after 133 disks were wiped. That is not a tunnel's limit. No earlier release ran beside it.
