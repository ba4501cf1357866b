# Promise check of 0.4

A model that wrote none of the product made this check. It is no external audit.

**Result.** No run lost data, gave a wrong answer or stalled. Thirteen runs with new seeds used the code of cdb438aa, whose crates have not changed since 4d93ef8c. Each ran once.

## Method

A Python harness outside the repository runs unchanged `pelagic` processes, with three relays, a roster per epoch, forks and mistaken blocks. It injects faults for
100 to 110 s, records every request and answer, and applies 59 checks to the record. A power loss keeps only synced contents and directory entries. The machine was shared.

| promise | check | result |
| --- | --- | --- |
| P1 | Each height has one submitted block, and parents link. | held |
| P2 | Every certificate verifies under one key. Superseded shares are erased. | held |
| P3 | Epochs and committee roots match the heights and rosters. | held |
| P4 | A served height is on `f + 1` durable disks, and on its server's. Every member ends with every height. | held |
| P5 | No server's or client's `latest` decreases. Streams have no gap. | held |
| P6 | Each certificate has `q` running signers, and none is made without a quorum. Rounds take at most 2 s, except around outages, bursts and mistaken blocks. | held; 0 of 3,061 late |
| P7 | Finality resumes after absences and the loss of `f` disks, and every member regains its share. | held |
| P8 | An epoch hands off if it had no outage, no burst and at most `f` faulty members. | held; only 11 epochs qualified |
| The APIs, relays and leavers | Status codes, caching, durable submissions, readiness and retirement match the docs. | held |

| members | faults | seeds |
| --- | --- | --- |
| 4, 7, 16, 16 | mixed: power losses, crash points, partitions, empty and old disks | 701, 705, 710, 712 |
| 4 each | disk losses; turnover; damaged journals; an old chain; hung and failing disks | 702, 703, 704, 707, 708 |
| 7 | exactly `q`, with bursts at short rounds | 709 |
| 7, 37 | a live upgrade from 0.3.0 | 706, 711 |
| 40 | mixed, with blocked or lossy UDP and address changes | 713 |

They recorded 9,163 heights, 537,968 requests and 634 faults. The testbed's `long/random-faults` passed too, with 10 members and seed 714.

## Earlier builds

These ran within the hour before, on builds that lacked the last changes, and were not repeated. Another 22 runs of the harness found nothing in the product.

| testbed run | result |
| --- | --- |
| 64 members (K12): 21 miss three handoffs, and 21 other disks are destroyed | passed; the first certificate came 9.3 s after their return |
| 64: 21 dealers encrypt oversized chunks to 21 absent receivers | passed; 7.3 s |
| 64: 12 dishonest dealers and proposers, 9 absent receivers, and then 9 destroyed disks | passed |
| 49 in three regions, exactly `q`; datagrams blocked at 1, 3 and 5 members, or 30% lost at all | passed; the slowest height took 1.5 s |
| 46, exactly `q`; four losses of the quorum for 20 to 40 s | passed; the first certificate took at most 1.6 s, and the backlog 5.8 s |
| 37, with 12 stalling or equivocating collectors, forks and 0.2% loss | passed; p99 1,133 ms |
| 10 at 50 ms, with bursts of 120 blocks, and 3 members that send malformed outcomes and bad signatures | P1 to P5, P7 and P8 held. A burst took up to 4.5 s. One dishonest member panicked in the fault injector, which is fixed. |

## Observations

- **Short leads carry over on a busy machine.** In seed 710, five handoffs with a lead of 12 s carried over, amid bursts of up to 90 blocks and two power losses of all.
  Seed 712 had neither, and every epoch handed off. The first run of `random-faults` failed P8 twice, at the lowest priority beside CI, with queueing delays of up to 400 ms; two later builds passed at normal priority.
- **A filter that passes probes but drops larger datagrams slows a handoff.** With 37 members, it took 8 to 9 s. With the same filter, exactly `q` members and busy processors, one carried over. No run compared that with 0.3.0.

## Two checks were wrong

- A validator that switches to its next binary catches up again. The check allowed that 5 s, and one that had missed three epochs took 6 s. It now treats the switch as a new process.
- A mistaken block rules out its descendants. The check looked 30 heights down for one, and a burst had put it 41 below. It now looks at the whole backlog.

## Not checked

More than 64 members, so also completions that wait on the disk; sentries and participation reports; an MTU below 1,500 for streams; the TypeScript and Solidity clients.
No run shows that an invalid outcome was inside a batch. That path was only read.
