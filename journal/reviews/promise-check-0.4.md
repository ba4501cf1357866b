# Promise check of 0.4

A model that wrote none of the product made this check. It is no external audit.

**Result.** No run lost data, gave a wrong answer or stalled. The release's product code, ed72e56e, had 37 runs with 16,004 heights, 277 epochs, 1,267,713 requests
and 1,132 faults. Each seed ran once. Two runs reported a violation, and [the harness caused both](#reported-violations). Another 111 runs used earlier builds from 27a766a0 on.

## Method

A Python harness outside the repository runs unchanged `pelagic` processes on four cores of a shared machine. A run has three relays, a roster per epoch, forks and mistaken
blocks, and usually 70 s of faults. The harness records every request and answer, and applies 64 checks to the record. A power loss keeps synced contents and
directory entries, and a random part of the rest. A CPU quota is emulated with `SIGSTOP` and `SIGCONT`.

Each check also got a falsified record, and rejected one. Two accept some falsifications: a partial absence within the sampling error, and an erasure near an outage.

| promise | check | result on ed72e56e |
| --- | --- | --- |
| P1 | Each height has one submitted block, and parents link. | held |
| P2 | Every certificate verifies under one key. Superseded shares are erased. | held |
| P3 | Epochs, committee roots and sizes match the heights and rosters. | held |
| P4 | A served height is on `f + 1` durable disks, and on its server's. Every member ends with every height. | held |
| P5 | No server's or client's `latest` decreases. Streams have no gap. | held |
| P6 | Each certificate has `q` running signers, and none is made without a quorum. Rounds take at most 2 s, except around outages, bursts and mistaken blocks. | held; 0 of 7,011 late |
| P7 | Finality resumes after absences and the loss of `f` disks. A member that lost no key needs no refresh. | held |
| P8 | An epoch hands off if it had no outage, no burst, at most `f` faulty members and a lead above 6 s. | held; only 27 rosters qualified |
| The APIs, relays and leavers | Status codes, caching, durable submissions, readiness and retirement match the docs. | held |
| Resizing | The checks above, with each committee's own `f` and `q`. | held |
| Sealed history | Members and unpruned relays end with the seal of every ended epoch. An export imports and audits to the same blocks. | held |
| Pruned relays | In runs with an even seed, one relay retains one epoch, and must serve every height. | held |
| Participation | A report verifies. A stopped member scores 0, one without a fault at least 99, and a partial absence shows. | held; 166 reports, and 83 scores with a bound |
| `migrate` | Both hosts lose power, in up to five attempts. At most one directory can run, and the old one keeps no secret. | held in 37 |
| `decommission` | It stops the leaver, and leaves only the fence. | held in 64 |
| Sentries | Half of the validators are hidden, and their sentries are killed or paused. | held; one run |

| runs | members | faults |
| --- | --- | --- |
| 17 | 4 to 11 | power losses, crash points, partitions, and empty, old, corrupt, slow or failing disks; exactly `q`; short rounds and epochs; the genesis |
| 1 | 4 | absences, with the scores checked |
| 1 | 7 | `migrate`, sentries and CPU quotas |
| 1 | 28 | mixed |
| 4 | 7, 13 | one or two dishonest members with three random behaviors each, beside disk faults and power losses of all |
| 2 | 4 to 16 and back | mixed |
| 1 | 64 (K12) | 6 dishonest dealers encrypt oversized chunks, and 15 members miss two handoffs. All others lose power, and 15 of them their disks. Every epoch handed off. |
| 10 | 4 to 34 | a live upgrade from 0.3.0 |

In six of these runs, each start chose between this build and 27a766a0.

### Earlier releases

| check | result on ed72e56e |
| --- | --- |
| A live network of 0.3.0 follows the changelog, under faults. | Ten runs. Seven switched within a handoff's lead, and in eight most hosts lost power during the switch. In four, joiners with keys of 0.3.0 were absent, and needed no refresh. |
| 0.3.0 refuses a converted directory. | In all ten |
| A devnet of 7 and a relay of 0.1, 0.2 or 0.3.0 are killed in a handoff, audited, and resumed by this release. | Each served the same bytes, sealed the old epochs and changed its committee. On 657bac61, so did those killed at an epoch's last height. |
| `watch` and `get` of 0.3.0 run in every run, and its TypeScript client in the resizing runs and six upgrades. | No gap, repeat or wrong block. 23 of 836 single TypeScript reads failed with `endpoints_failed`, in runs with relay faults; none was traced. |

## Reported violations

| run | report | cause |
| --- | --- | --- |
| ed72e56e, resizing, seed 302 | A served height was not durable. | The harness had flipped a bit in a hole of the other size's record file, and read that as the record. Seed 303 passes with the correction. |
| ed72e56e, upgrade of 34, seed 304 | A refresh ran without a lost key. | `keygen` ran outside the durable image, so a power loss destroyed a joiner's new initial key. The four upgrades with absent joiners ran with the correction. |
| 27a766a0, 64 members, seed 1 | P6 (22 of 214 heights, up to 8.6 s), P8 (four of five handoffs carried over), heartbeats and a relay's readiness | It shared its four cores with other runs and a compiler, and had leads of 25 s. Seed 2 ran nearly alone with leads of 40 s, and passed. Both causes changed, so neither is isolated. |
| 1df3987e, 12 stalling collectors of 40, seed 41 | P8: a handoff missed a lead of 20 s. | It shared its cores with two runs. Alone and without disk faults, seed 44 used 88% of them, and took 3 s. |
| 27a766a0, dishonest, seed 10 | A dishonest member panicked. | `forged_segments` corrupted an empty answer. It is fixed. |
| 1d7b1cad, upgrade, seed 153 | A stored roster was gone, and a node answered 400. | Both are documented. That run skipped the changelog's step for joiners, and a node that still ran 0.3.0 refused a new identity. The checks now allow exactly those. |
| Seven runs of 27a766a0 | Retirements and refused rosters | The harness still had rules of 0.3.0: a joiner's identity, the floor as a secret, and deleting a returning member. |

## Reviews of changed checks

| change | verdict |
| --- | --- |
| S5 follows a quorum through every message (d240d6a6) | As strict. In the trace of seed 337, node 4 sent the quorum first, and node 3 only repeated it. The mutations were not run for this review. |
| S5, R4 and S10 (d99c45fa) | The first two are as strict. S10 is looser by one step: `q - 1` partial receipts that were sent to a deleting node count as a receipt. It still requires a certificate under the new sharing. |
| Samples count from half of the votes (3c5ffbce) | In 16 simulations of 10 members, three dishonest ones lowered no score. A member that was absent for a third of the epoch scored 72 to 75, against 74 or 75 without them. |
| `random-faults` has two relays and one subscriber | As strict for P6. No subscriber is on a faulty server any more, so failover rests on its resuming readers and on `relay-restarts`. |
| The overload tests state their true utilization (6a5bd797) | By reading, no weaker than just before: five tests ran at 37.5 or 49%, and now at 50%, and the seeds' capacities are equal. They stay below the 75% of 0.3.0, where two new tests are expected to fail. |
| The flood test omits mapped code (da344d3c) | Stricter: 50 MiB instead of 52. |

With chain nodes that await each reply, rounds of 100 ms and syncs of 25 to 30 ms, finality can fall behind. With 3a3a423b the median was higher in four of four noisy pairs, by 8 to 51%. At 15 ms it was not.

## Sentences that promised more than was shown

The documents now correct all four.

- Wrapping keys "make a copy of the disk harmless". `identity.json` is not wrapped, and only an emulated TPM was tested.
- A leaver that has lost its journal "is `joining`". A decommissioned founder that started again reported `retired`.
- A committee can grow "from 4 to 1,000 members". This check resized processes only between 4 and 16.
- `f` members that the quorum needs can keep finality lagging, and so hide an absence from the participation report. That follows from the code, and had no known issue or test.

P6 and P8 did not hold in the two runs on saturated cores, which `docs/security.md` excludes.

## Not checked

- More than 64 members, so also completions that wait on the disk, and their repair.
- A real disk: the runs used tmpfs with `allow_volatile_storage`, so neither `--check-host`'s refusals nor wrapping keys. A kernel's CPU quota.
- A live upgrade during the genesis, with dishonest members, or with an adapter.
- Lying relays, TLS, nginx, the Ethereum programs, the contracts, and the TypeScript client of this release.
- Resizing with dishonest members. A power loss during `decommission`, an export or an import.

## An earlier check, of cdb438aa

**Result.** No run lost data, gave a wrong answer or stalled. Thirteen runs with new seeds used the code of cdb438aa, whose crates have not changed since 4d93ef8c. Each ran once.

### Method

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

### Earlier builds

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

### Observations

- **Short leads carry over on a busy machine.** In seed 710, five handoffs with a lead of 12 s carried over, amid bursts of up to 90 blocks and two power losses of all.
  Seed 712 had neither, and every epoch handed off. The first run of `random-faults` failed P8 twice, at the lowest priority beside CI, with queueing delays of up to 400 ms; two later builds passed at normal priority.
- **A filter that passes probes but drops larger datagrams slows a handoff.** With 37 members, it took 8 to 9 s. With the same filter, exactly `q` members and busy processors, one carried over. No run compared that with 0.3.0.

### Two checks were wrong

- A validator that switches to its next binary catches up again. The check allowed that 5 s, and one that had missed three epochs took 6 s. It now treats the switch as a new process.
- A mistaken block rules out its descendants. The check looked 30 heights down for one, and a burst had put it 41 below. It now looks at the whole backlog.

### Not checked

More than 64 members, so also completions that wait on the disk; sentries and participation reports; an MTU below 1,500 for streams; the TypeScript and Solidity clients.
No run shows that an invalid outcome was inside a batch. That path was only read.
