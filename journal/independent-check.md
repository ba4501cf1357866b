# Independent check

A model that wrote none of the product code made this check. It is not an external audit. It checked `9b5dbb4`, and repeated everything on `bc3c42a`, after the fixes.

**Result.** P1 to P5 held in every run. P6 failed in two ways with exactly `q` members running, and both are fixed. A third way, at the boundary of a very short epoch, is open.

The authors ran the same harness again on `77e4bda`. Only the open miss recurred, with a p99 of 2.14 s.

## Method

A harness in Python, outside the repository, shares no code with the testbed. It runs 7 to 25 real `pelagic` validators and a relay on one machine, for about 50 s per scenario, mostly with 200 ms rounds. Each run has a new seed.

- Its chain feed submits blocks and rosters through the chain API. Up to 30% of the heights fork. Each node gets the candidates in its own order, which changes at a restart.
- Its clients poll `latest` on every server, read heights, ranges and rounds, and move streams between servers. It records every reply, and verifies both signatures of each certificate with `blst`.
- A preloaded library copies each file and directory listing at its `fsync`. A power loss restores only those copies, so it also drops unsynced renames and deletions. A TCP proxy adds delay and partitions.
- Latency runs from the round's due time, or from the quorum's return if that is later, to the first client's reply.

The 22 scenarios on `bc3c42a` recorded 4,203 heights, 301,760 replies and 3,444 process restarts.

**The checker can fail.** It reported each of 13 bugs seeded into a passing record. With disks that ignore `fsync`, it reported P4. With a build that ignores restored reservations, it found 45 double votes.

## Promises

| promise | check | on `bc3c42a` |
| --- | --- | --- |
| P1 | Every served or stored certificate of a height names one submitted block, and parents link. | held |
| P2 | All certificates verify under the genesis key. `q` shares of a sharing interpolate to its secret, and `q - 1` do not. No file contains the secret. | held |
| P3 | Epochs and committee roots match the heights and rosters. `pelagic verify` accepts epoch 0's signature at its handoff height, and rejects it one later. | held |
| P4 | In 118 power losses of all nodes, every height that a client had seen was on `f + 1` disks. No height is missing. | held |
| P5 | No server's `latest` decreases, or is below `min_height`. Streams and `pelagic watch` have no gap or repeat. | held |
| P6, quorum | Each certificate has `q` voters that were running. A partition without a quorum certifies no new block. | held |
| P6, latency | p99 is at most 2 s in each run. | one open miss |
| One vote per view | 462 times, a member got a block 40 ms before a power loss of some or all members, and then a competing block. It is never in that block's bitmap of view 0. | held |
| A 200 from the chain API is durable | The block or roster survives a power loss, and the block becomes final without another submission. | held |
| A node catches up before it answers | For a height that was final at its start, it answers 200 or 503, never 404 or a lower `latest`. | held |
| A wiped or rolled-back member recovers | Up to `f` at once have a share within 30 s, and later the whole history. | held; at most 5.3 s |
| Erasure | Retired leavers have no secrets, no file contains a superseded share, and secrets have mode 0600. | held |
| Roster refusals name the cause | Ten invalid rosters, four with a wrong proof of possession, before and after a valid one and a restart. | held |
| Damage is never served | An edited genesis file, a corrupt share, log or sharing, a second process and a failed `fsync` stop the node. A corrupt certificate is fetched again. | held |
| `audit`, `verify-transcript` | They accept every stopped disk and each run's last ceremony. | held |
| Upgrades | Directories of `3920e5f` open after a power loss as a handoff starts, and in a rolling upgrade. | held |
| Status codes, caching, size and backlog limits | Compared with the documentation on a node and a relay. | one sentence corrected |
| A wrong hint costs only time | Two scenarios, with a build that corrupts three hints in four. | held on `9b5dbb4` |

## Findings

Maximum latency in seconds, one figure per run. "Stall" is a timeout of 15 s while the scenario waited for a few heights. The machine was shared.

| scenario | `3920e5f` | `9b5dbb4` | `bc3c42a` |
| --- | --- | --- | --- |
| 7 of 10 run, and some of them restart | 0.47, 0.38 | 2.26, 3.12, 3.32 | 0.76 |
| the same with forks | stall | stall | 0.74 |
| 7 of 10 run, isolated forks | 0.84 | 0.84 | 0.14 |
| all 16 lose power and 11 return, with forks | 7.88 | stall | 0.75 |
| all 25 restart repeatedly, with handoffs and forks | 1.00, 2.78 | 3.16, 2.68, 3.06 | 1.01 |
| power loss between vote and lock, 7 and 16 members | | 1.99, 2.88 | 0.33, 0.50 |
| partitions, with handoffs and forks | | 1.96, 2.24 | 0.83 |
| pauses and kills that include the collector | 2.16, 1.82 | 2.00, 1.84 | 0.89 |
| `f` of 25 fail while there are standbys | | 0.17 | 0.31 |
| one handoff with 220 ms round trips | 0.63 | 0.66 | 0.69 |
| one handoff with 80 ms per `fsync` | 0.78 | 0.63 | 0.63 |
| 80 ms per `fsync`, epochs of 70 heights | 2.34 | 2.06, 2.06 | 1.91 |
| 5 of 7 run, with restarts, forks and epochs of 50 heights | | stall | 0.66, 0.76, 1.02, 1.39, 2.80, 3.09, 3.41 |

1. **Fixed: an abstention waited for the view timer.** Reservations caused this regression. With at most `f` restarted members, nobody joined their timeout.
2. **Fixed: a fork waited for the view timer,** which the backlog then lengthened. This bug was older. [deadlocked-views.md](deadlocked-views.md) has both fixes.
3. **Open: the first height of a very short epoch can take over 3 s.** That is the table's last row, where two of seven runs missed P6, with a p99 of 2.6 and 2.9 s. Every latency above 2 s began at an epoch's first height, which waits for the carry-over. No handoff finished in those runs. With epochs of 200 heights, four runs had a maximum of 1.01 s, and three of the four handoffs finished.
4. **A complete request with a 40,000-byte header gets a 200.** The documentation promised a 431, and now promises it only for unfinished headers.

The API scenario's first run on `bc3c42a` failed for two errors in the checker. It still expected that 431, and it rejected the documented 500 from a node whose `fsync` had been made to fail. It passed once both were corrected.

## Changed tests

The scenario files and the testbed's checker are unchanged since `3920e5f`.

| change | verdict |
| --- | --- |
| The replay test accepted any of three broadcasts instead of a certificate. | Weaker. The old assertion is back, over 12 epochs, beside the new one. |
| Simulator runs without faults stopped withholding rosters. | A weaker workload, and no test needed the change. Reverted. |
| The simulator's O1 accepts a vote under a durable reservation. | As strict: that vote is checked against A1. |
| Two poll tests use 150 ms instead of 500 and 200 ms. | As strict. One observes the first poll interval, which shrank from 742 to 152 ms, and the other's limit is tighter. |
| `0f3cfbc` reserves loopback addresses for scenario tests. | As strict: only addresses changed. |

## Not covered

Committees above 25, and so the pacing of large dealings; dishonest validators; packet loss; torn writes; secrets in memory; processors without IFMA; per-address limits; and the TypeScript and Solidity clients.
