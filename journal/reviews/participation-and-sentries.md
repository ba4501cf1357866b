# Tests of the participation report, sentries and the erasure watermark

A model that wrote none of this code read it, and ran it on three cores of a shared machine. It found no lost share and no wrong certificate.

## Finds

| find | outcome |
| --- | --- |
| A hidden validator read datagrams from any source | [Fixed](../bugs/hidden-validator-answers-any-source.md) |
| A dishonest proposer never included a false tally of its own. So the mutation "one tally too few" passed 120 epochs | It now does, and both mutations of S19 fail within 40 |
| `check-mutations` ended at once, on a pattern of S5 whose code had moved | Fixed |
| By reading, `f` members that withhold their votes from the witnesses hide the partial absence of one more, because each such sample has fewer than `q` votes | Open, and in the manual. With a lower threshold, the same members could lower honest scores during a backlog or a witness's outage |

A member that is banned for an invalid message loses its votes for that time. One that proposed forged tallies scored 54 and 61.

## Runs on real processes

| run | result |
| --- | --- |
| 7 members and 50 ms rounds; one 220 ms away with blocks up to 600 ms late, and one with false tallies and selective outcomes. With two witnesses per height, and with one | Each timely honest member scored 100 in all 12 epochs. One that was 3 s late or stopped scored 0. The slowest report took 26 s, and no height over 0.64 s |
| Rolling restart with a zeroed, a rolled-back and another member's `blobs/attendance` | 7 of 7 witnesses, and all scored 100 |
| 4 members that grow to 7 and shrink to 4, and 36 that grow to 40, each with an upgrade after a resize | All switched, and every score was 100 |
| An import of a seal with a stripped, swapped or altered report | Refused, with the cause. A later import of the true seal supplied it, also after an unsigned manifest |
| Seals from before the reports; a pruned relay | `no_report` for the old epochs. The relay served the reports of pruned epochs |
| Two hidden validators that each quorum needs, with 100 ms rounds | The slowest height took 0.13 s after a sentry's kill, 0.53 s after a pause or a cut from the validator, and 4.15 s after a cut from the peers |
| A hidden joiner, a wrong key, and an upgrade of three hidden validators | All worked, or named the cause. Their firewalls counted no packet |
| `data/` of epoch 17 restored in epoch 355 | The start erased all four secrets again, and the member got a new share. The list had 24,832 bytes |

In the simulator, two members of ten with blocks 60 to 800 ms late scored 100 in 50 runs, beside three silent, selective, paced or equivocating collectors.

**Only read:** floods of `LeaverTally`, of which the transport passes at most 4,096 per second from all guests, for one lookup each; compressed tallies, whose output is limited by the committee's size;
and a pruned relay whose sources have other variants.
