# Forks without a proposer

## Problem

With 400 processes in three regions and 267 alive, `forks` had a p99 of 1,264 to 1,285 ms, against a target of 950.
The [incumbent](fork-views.md) was meant to make an unattacked fork cost two extra round trips. The floor is 100 ms until
the second block, and eight delays of 80 ms through a collector in the middle region: at most 740 ms.
The latency of each height showed four costs above it.

| cause | cost | evidence |
| --- | --- | --- |
| A member without the incumbent, such as a joiner, waits for the election at every fork. With exactly `q` members, everyone does. | 350 to 470 ms | Forks took 650 to 730 ms before the handoff, and 1,100 to 1,170 after it. |
| The first fork elects. | about 300 ms | Simulated with 400 members: p50 519, p99 929. |
| The incumbent collects, wherever it is. | about 140 ms | Forks took either 720 or 860 ms in an earlier run. |
| Prepares, proposals, view entries and two timeouts | three times the messages of a height | Simulated with 61 members. On real hosts the slowest forks lay in the handoff. |

The simulator alone had pointed only at the second: its runs have no joiner.

## Options

| option | result |
| --- | --- |
| A timeout forbids a later lock, so that its quorum releases locks | Not built. It changes S2 and S3, and one slow member's timeout would force a view at a height without a fork. |
| The leader of the collectors is the first incumbent | Not built. A liar can take the lead, and so every first fork. |
| **Vote for the timeout quorum's value, until a view fails (V6)** | Below. The incumbent had already skipped the wait for locks, so it only repeated that value. |
| **Sign the first timeout for the lowest block only** | One quorum forms, and a fork has one signature less. Not measured alone. |
| Delays that double from view 4 | One of 400 seeds stalled for 16 s. The coalition had the lowest ticket in views 2 to 9. |
| **From view 8** | 11 s for that seed. |
| **An optimistic view ends at once on quorums of two values** | Late rounds under late locks: 383 to 236 in 400 seeds. Under another script they rose from 76 to 173 in 300 seeds, and the worst was unchanged. |

## Result

Cells are p50 / p99 / maximum in ms. Each real run was made once.

| input | incumbent | V6 |
| --- | --- | --- |
| `forks`, 400 processes | 594 / 1,264 / 1,357 | 536 / 892 / 967 |
| simulated, 400 members, 133 crashed; C11 and C12 were added in between | 519 / 929 / 961 | 477 / 695 / 697 |
| simulated, 31 members, 10 crashed | 510 / 642 / 894; 2,259 messages per height | 450 / 634 / 692; 1,675 |
| the same, all alive | 246 / 531 / 605; 3,411 | 215 / 292 / 373; 2,427 |

**It costs more under attack.** These are the rounds above 2 s in 300 seeds of 24 rounds, with 13 members and 80 ms one way.
Each seed contains the one election that a coalition can force per hour, in which P6 allows 72.

| the worse of two scripts | incumbent | V6 |
| --- | --- | --- |
| a sibling at one member | 168 | 0 |
| a sibling that spreads at once, before the last option above | 132, or 361 after one unattacked fork | 384 |
| a sibling that spreads after 390 ms | 220 to 252; maximum 4.3 s | 546; maximum 10.9 s |

Over 7,200 rounds, with a fork in every third and 10 members in three regions, nine seeds of late locks and failing proposers gave
544 / 1,098 / 3,222, with at most 3 late rounds in a seed. With a sibling at one member they gave 520 / 1,040 / 1,124.

The test of late locks demanded at most one late round in 120, which on both designs depended on who won its seed's
election. It failed after this change. It now allows four late rounds for each view of the first election in which the
coalition has the lowest ticket, and none otherwise. Another model reviewed that replacement.

## Limits

- A third of the forks whose two blocks both gain a quorum still exceed 2 s when the coalition first attacks them. A dishonest
  proposer wins a draw with that probability, and keeps a hidden quorum for the next view. Rules that reject its scripted
  proposals would not stop one that uses that quorum, and a majority of proposers can be split so that it is pivotal. Neither was built.
- The number of failed views has no bound. Seven or eight exceed 10 s, as in one of 400 seeds.
- A slow dishonest incumbent still orphans rounds. With 16 members, 14% of them waited over 2 s for a successor (p99 2,320 ms), against
  11% before. No final block took over 1.6 s.
- A restarted member is optimistic, and gives the coalition one more election.

## All collectors down

The simulated maximum was 1,455 ms with 400 members. The first height takes 560 ms until its retry and seven delays, which is
1,010 to 1,330 ms depending on the backups' regions. Later heights were slower, because each retry also waited 500 ms after
the parent's finalization. A height without any outcome no longer does. With 160 members, the seeds above 1,200 ms fell from 8 to 2
of 16, and the maximum from 1,470 to 1,264 ms. An earlier draw would fire on block jitter, and was not built.

## A burst of 40 blocks

With 400 members and free computation it takes 0.8 to 0.9 s, or 0.55 to 0.75 s with a pipeline of 32. Real runs took 2.2 s,
with most hosts 60 to 78% busy and the leader replaced about 12 times, so processor time is the limit.

Letting rank 0 lead each height of a backlog halved the simulated `link-burst`, from 2.3–2.9 s to 1.0–1.4 s. But one of
three fixed `overload` seeds then never drained, so it was dropped without a real run. Relieving the leader of only the later steps took 1.5 s on real hosts.
