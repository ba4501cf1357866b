# Where the time goes in 0.5

## Questions that need several machines

Each was written before its cluster started.

1. **Where does the main job spend its time on 68e770c7, on 24 unselected hosts of 4 cores, and what does the slowest host compute?** One machine cannot run a handoff of 400 with a third absent.
   Traced runs of `regions/ordinary-network` and `regions/all-present`, and the first without a trace.
2. **Which messages and threads make the failing fault scenarios late, with 400 members on 24 hosts?** One machine shows neither their packets nor a slow host. Traced runs of 68e770c7 on three deployments.
3. **What delays 400 members at 100 ms on hosts of 8 cores, and the heights of `regions/dishonest`? Do paced handshakes shorten a restart of 400?** Three deployments, traced.
4. **What do the spaced ceremony messages, the sliced scrub and narrow forks change at 400?** Traced runs of the main job and of the scenarios that failed.
5. **Would `SCHED_IDLE` for the arithmetic thread shorten the heights of a handoff, and what do the cheaper heights gain?** Clusters differ too much for separate runs, so a script switches the policy every 6 s within one.
6. **Does one budget for retries end the peaks beside a slow host?** Traced runs of the main job and of `exact-quorum`.
7. **Which of the 23 fault scenarios pass with 400 members on 24 unselected hosts of 4 cores, and does the burst at the last endorsements of 1,000 remain?** Five deployments.
8. **Does a saturation that ends prevent the collapse at 1,000, and which scenarios with a handoff pass?** Four deployments.
9. **Does the main job meet its target in three runs that alternate with 0.4.0, and what do 400 members at 100 ms take?** Three deployments of 4-core hosts, each with both versions, and one of 8-core hosts.
10. **Why do `absent-members` and `false-accusers` miss their lead, do the three other large scenarios pass, and does any mass fault inside a handoff or a drain leave 400 members behind for good?** Four deployments.
11. **Is the main job's p99 really worse than that of 0.4.0, and do slower downloads or a slower allocator decay lower it?** Four deployments, each with the four variants in another order.
12. **Do log entries with one source per member, and the earlier end of a saturation, keep the fault scenarios passing at 400?** Three deployments.
13. **How long do 133 repairs take at 400 members, in a handoff and after its seal, and do they delay heights?** Two deployments.
14. **Do the new ends of a saturation hold at 1,000 members, where the last change collapsed, and in the main job?** Two deployments.
15. **Do 133 repairs still pass with their bound?** One deployment.
16. **Do 400 members keep every promise if a third of the hosts lose power during a handoff, and if a region is partitioned?** Only separate machines lose unsynced writes and connections together. One deployment before the last fixes, and one after.
17. **Why did 31 leavers of that run not retire within 60 s?** The same run, traced, with each leaver's state and the time of the seal.
18. **Do the repair records and the last changes of timeouts keep the fault scenarios passing at 400, and do joiners that no longer abstain shorten a return?** Seven deployments. The four scenarios whose causes are unchanged do not run.
19. **Do those changes affect the main job?** Two deployments, each alternating with 0.4.0.
20. **Do the repair records cause the late heights of 133 wipes in a handoff?** This was not run, for lack of time.

## Method

The [method](where-the-time-goes.md#method) and the limits are those of 0.4.0: 338 ms for a height, and 7 s for a handoff. No host was selected. The main job is `regions/ordinary-network` on 24 hosts of 4 cores.
Its paused third is eight whole hosts, so each other one runs 17 members. A sampler read each thread's scheduler statistics every 2 s. Latency is p50 / p99 / maximum in ms.

## The main job, traced

Each column is one run on other hosts, so they do not compare.

| | 68e770c7 | 9523fef5 | 323c6f6b | 536558d4 |
| --- | --- | --- | --- | --- |
| New in it | | spaced messages, sliced scrub | cheaper heights | the retry budget |
| The slowest host's stolen time in the handoff, % | 43 | 44 | 58 | 20 |
| A height | 408 / 723 / 1,007 | 478 / 912 / 1,525 | 495 / 2,899 / 4,192 | 380 / 558 / 1,067 |
| The middle 10%: network; computing; disk; waiting | 312; 4; 24; 69 | 316; 7; 40; 115 | 308; 7; 48; 133 | 322; 4; 12; 43 |
| The slowest 1%, likewise | 126; 14; 269; 408 | 220; 15; 196; 639 | 285; 18; 146; 3,154 | 259; 9; 17; 634 |
| Has the Open: half / 90% / last, s | 5.6 / 5.7 / 5.8 | 1.0 / 1.1 / 1.4 | 1.1 / 1.2 / 2.1 | 0.7 / 0.8 / 0.9 |
| Has `q` complete dealings | 45 / 45 / 46 | 47 / 48 / 50 | 96 / 97 / 98 | 39 / 40 / 41 |
| Has endorsed | 78 / 79 / 82 | 77 / 81 / 90 | 102 / 104 / **266 of 267** | 68 / 70 / 72 |
| Up to 90% of those: computing / sending / disk / run queue, % | 6.5 / 2.5 / 1.6 / 25 | 8.8 / 2.7 / 2.2 / 40 | 8.1 / 2.6 / 3.1 / 24 | 5.9 / 2.1 / 1.5 / 20 |

The rest of a ceremony waits for its paced downloads. The last signatures and endorsements came from the hosts with the most stolen time.

| The slowest host's threads, ms/s | protocol | arithmetic | streams and listener | storage | tunnel and kernel |
| --- | --- | --- | --- | --- | --- |
| 68e770c7, before the lead | 440 | 0 | 89 | 18 | 383 |
| 68e770c7, the dealings | 514 | 350 | 267 | 7 | 688 |
| 68e770c7, the completions | 475 | 1,034 | 291 | 7 | 1,061 |
| 68e770c7, after the Activate | 441 | 5 | 114 | 116 | 409 |
| 536558d4, before the lead | 467 | 0 | 35 | 28 | 475 |
| 536558d4, the handoff | 495 | 676 | 260 | 6 | 1,069 |

On 68e770c7, a member's state machine took 3.6 ms/s before the lead, and 8 to 10 in the handoff. Of the latter, timers took 2.7 to 4.2, receipts 1.2 to 1.4, and the ceremony's messages 1.5 to 2.3.

- The worst heights of 68e770c7 came with the scrub, in which each member read 52 MB of bundles at once.
- The peak of 323c6f6b was no lack of processor time: a collector on a host that was 42% busy waited 1.9 s before it combined.
- That run also switched the arithmetic threads to `SCHED_IDLE` and back every 6 s. The protocol threads' time in the run queue fell by 11 to 23% on four hosts. That is too little for the risk of starving a ceremony.

## The main job beside 0.4.0

Three deployments each ran 312f78d4 and 8ce4db71, untraced. The second started with 0.4.0. All six runs passed every verdict.

| deployment | 312f78d4 | most stolen, % | handoff, s | 0.4.0 | most stolen, % | handoff, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 450 / 707 / 1,043 | 43 | 68 | 443 / 656 / 840 | 41 | 87 |
| 2 | 473 / 926 / 1,550 | 40 | 94 | 467 / 707 / 976 | 32 | 79 |
| 3 | 476 / 952 / 1,317 | 50 | 86 | 417 / 738 / 1,064 | 32 | 86 |

**The target of 676 is missed, and p99 is worse than that of 0.4.0 in each pair.** The new code's runs had more stolen time, which it may itself cause. Its handoff takes 4.4 to 4.7 core-s per member for 5.3, but receives 31 MB for 28.

### Sixteen more runs

Four deployments each ran four variants in another order. `DF` halves the rate of the dealings, and plans the downloads over 0.72 of the lead ([patch](slower-downloads.patch)). `J` sets the allocator's `dirty_decay_ms` to 30,000.

| p50 / p99; handoff in s | deployment 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| 0.4.0 | 378 / 524; 74 | 444 / 1,674*; **carried over** | 395 / 549; 74 | 408 / 3,425*; **carried over** |
| 40b342d6 | 382 / 759; 78 | 442 / 2,284*; 96 | 439 / 2,146*; 77 | 396 / 880; 68 |
| with `DF` | 400 / 2,219*; 103 | 399 / 666; 86 | 426 / 1,266*; 91 | 401 / 970; 71 |
| with `J` | 395 / 969; 82 | 381 / 526; 65 | 425 / 1,788*; 73 | 397 / 991; 71 |

\* A window violates P6.

**These runs cannot rank the variants by p99.** It follows the worst host: at the median subscriber, every peak above 1.5 s fell in seconds in which one host lost 54 to 73% of its time, with at most 15% idle, and every peak above 2 s at 61% or more.
Four of those above 2 s came while no ceremony downloaded. Such a host has little more than one core for 17 members, the tunnel and the runner. None of the twelve new runs carried over, against two of four. Neither variant was adopted.

Two guesses were wrong. The ceremony's speedup hardly acts here: the hosts' packet rates in the downloads were those of 0.4.0. And the streams after the Open come no faster, at 211 per host and second against 240.
What did change is that the registrations take 30 s instead of 18, and the dealings start 5 s earlier.

**What stands in the way.** Beside a host with 57 to 60% stolen, p99 was 590 to 660 ms in windows without a fault or a ceremony's downloads. A handoff needs about 108 core-s on each host, half of it in the tunnel and the kernel, and only `q` members can do that work.

### On 888cfb8b

Two deployments alternated it with 0.4.0. All six runs passed every verdict.

| deployment | 888cfb8b | most stolen in the handoff, % | handoff, s | 0.4.0 | most stolen, % | handoff, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 378 / 502 / 619; 373 / 498 / 625 | 13; 23 | 69; 69 | 377 / 468 / 577 | 22 | 74 |
| 2 | 382 / 572 / 675 | 20 | 74 | 395 / 559 / 730; 379 / 523 / 620 | 21; 17 | 75; 75 |

These three runs meet the target of 676, but **so does 0.4.0, with a lower p99 on the same hosts.** The hosts were calmer than before, and no change since the earlier runs aimed at this job. So they show no gain.

## Other rows

One run each, on hosts of 8 cores. For the four untraced runs of 312f78d4 that [Performance](../../docs/performance.md#on-24-hosts) lists, only the clients' records were fetched, so P4, `run` and the stolen time are unknown.

| | commit | latency | handoff |
| --- | --- | --- | --- |
| 400 at 100 ms, traced | 84ea262d | 374 / 2,043 / 2,650; the peak was at the epoch's end | 88 s |
| 1,000 at 200 ms, traced | 37471428 | [270 s behind](../bugs/new-saturation-outlasts-its-queue.md) | 549 s |
| the same | 312f78d4 | 498 / 1,584 / 2,334 | 438 s; endorsements at 353 / 404 / 460 s |

The last had no peak at the last endorsements. Its slowest 1% spent 1,288 of 1,605 ms in transit.

### On 22fb766a

Some of these hosts lacked AVX-512. The main job took 406 / 997 / 1,360 and 396 / 581 / 664, with handoffs of 100 and 84 s. `all-present` took 344 / 464 / 633 on hosts of 4 cores.

1,000 members, traced, took 632 / 6,995 / 8,765, and the handoff 432 s. Three windows had a p99 of 2.0 to 2.8 s. The last one had 8.7 s: at the epoch's end, one host's stolen time rose from 9 to 64%,
while the seal and its streams added about 0.6 cores on each host. That host's members then took 3 to 4.6 s to vote. The run ended 20 s later and 5 s behind, so it does not show whether that backlog drains.

## The fault scenarios

400 members on 24 hosts of 4 cores, in one site, once each, with unchanged limits.

| commit | passed, with the worst window's p99 in ms | failed |
| --- | --- | --- |
| 37471428 | `bad-partials` 316, `baseline` 139, `below-quorum` 364, `collector-kills` 205, `disk-faults` 396, `fork-backlog-burst` 1,132, `forks` 396, `partitions` 351, `power-loss` 96, `relay-restarts` 502, `wiped-disks` 1,715 | `targeted-pauses`: P6, with 2,686 |
| 312f78d4 | `cheating-dealers` 551, `complaint-storm` 567, `dishonest-handoff` 572, `exact-quorum` 826, `handoff-crash-points` 674, `handoff-kills` 547, `rolled-back-disks` 682, `targeted-pauses` 1,672 | `absent-members` and `false-accusers`: P8, since a handoff missed its lead of 40 s |

`resizing` has 7 members, and runs in CI. The maxima of `targeted-pauses` are multiples of a subscriber's 1.2 s timeout, on one paused server after another.

The following ran on 40b342d6, with the tunnels' default MTU of 60,000. All failed.

| scenario | failure | trace |
| --- | --- | --- |
| `absent-members`, twice | P8: the first handoff missed its lead of 40 s | The slowest host lost 54% in the dealings, and each dealer awaits its acknowledgements: `q` completions existed after 35 s. Its 17 members need 75 core-s. It ran for 65, of which the tunnel and the kernel took 31 |
| `absence-and-disk-loss` | P8: all three did | The same handoff; not traced |
| `false-accusers`, twice | P8: likewise | Half had completed after 20 s. Nobody had endorsed 17 s later, on hosts that were half idle. One host's tunnel dropped up to 10,000 packets per second; whether all awaited its completions was not traced |
| `turnover` | P8: five of eleven missed a lead of 30 s | The others took 24 s, with 2.3 core-s per member; not traced |
| `oversized-chunks` | P6, with 2,202 ms in the handoff; P2, since one of 133 returning members erased its share 6 s after it had a later height | Its host was 85% busy with the return. A member erases only once it has the log entry that orders the two sharings |

A harsher scenario of 1,000 rounds with forks cut the power of a third at a handoff's start, removed the quorum for 60 s across the next Open, and wiped 133 disks and cut the power of all during their refresh.
P1 to P5, P7 and P8 held, and each backlog drained. The first heights after the two outages took 6.6 and 13.9 s, and the wipes delayed heights by up to 5.7 s. The handoff's Open cut off that refresh, so the 133 had no share for 157 s (bug 145).

With one source per member for log entries (dc463d91), seven scenarios ran again and passed: `collector-kills` 224, `dishonest-handoff` 689, `exact-quorum` 865, `handoff-kills` 430, `relay-restarts` 1,895, `targeted-pauses` 1,673
and `wiped-disks` 602. Their last shares after 133 wipes took 24 and 25 s, and the first height after a restart of all 2.4 to 3.4 s. `fork-backlog-burst` passed on 0b8be91b, with 1,003.

With the [repair of shares](../design/share-repair.md) (0b8be91b, before its bound), 133 disks were wiped in a handoff, and 133 others late in the next epoch. Every verdict passed: the last share took 26 s, and the worst height 1,250 ms. With the bound (983f4876) they passed too, but barely: 37 s, and a window with a p99 of 2,000 ms. `wiped-disks` then had 1,275 ms and 20 s.
In the harsher scenario, the last share now took 35 s. But its first height after the 60 s outage took 14.7 s, 8 of them in the Sign step on half-idle hosts, which is untraced. A handoff then opened during the drain and carried over,
and the backlog ended after 28 s instead of 14. The wipes delayed heights by up to 4.4 s.

### On 6b6c0996

That has the repair records and the last changes of timeouts, including the rule for steady routes, which e1e09ba9 undid. Each scenario ran once.

| result | scenarios, with the worst window's p99 in ms |
| --- | --- |
| passed | `bad-partials` 325, `baseline` 177, `below-quorum` 280, `cheating-dealers` 754, `collector-kills` 242, `complaint-storm` 401, `dishonest-handoff` 1,005, `disk-faults` 581, `forks` 688, `handoff-crash-points` 710, `handoff-kills` 457, `partitions` 390, `power-loss` 136, `relay-restarts` 808, `rolled-back-disks` 489, `targeted-pauses` 1,447, `wiped-disks` 695 |
| failed P8 | `exact-quorum` 1,082, whose genesis took 89 s; `absence-and-disk-loss`, which also failed P6 with 3,073. They shared a host that lost 37 to 54% in each peak of the latter |
| not run | `absent-members`, `false-accusers`, `turnover` and `oversized-chunks`, whose causes are unchanged; `fork-backlog-burst`, which was started with too few members for the hosts |

The last shares after 133 wipes took 19 and 28 s, and the first height after a restart of all 2.3 and 2.8 s. In the harsher scenario, the first heights after the outages took 7.3 and 10.3 s, and one window failed P6 with 2,334.
The 133 wipes in a handoff failed P6 with 2,849, and their last share took 37 s.

**Mistakes in the method.** Two fetches exceeded their share of the limit, and lost records. The first series of scenarios, on 68e770c7, therefore has only the validators' traces.
