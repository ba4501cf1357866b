# Checking the promises from outside

The promises had to be checked on real processes, by code that shares nothing with the protocol, on one machine or on many. A model wrote the testbed and none of the product.

## Design

| Problem | Chosen | Rejected, and why |
| --- | --- | --- |
| Many hosts, any of which can lose power or its disk | Each part derives keys, rosters, blocks and fault times from the seed and a start time | A coordinator needs a command channel, and fails with the hosts that it tests |
| Power loss on one machine | An `LD_PRELOAD` undo log of unsynced writes, applied after the kill | `kill -9` keeps the page cache, so it tests no fsync. The undo log does not revert renames; only real power cuts do |
| A crash at every durable step of a handoff | The same library kills at the n-th sync of a secret or blob | Polling the status sees four phases, and a small committee passes one in 10 to 60 ms |
| Link faults | A wrapper around the state machine | Packet filters need root and affect the whole machine |
| Clients | Plain HTTP that records everything | The product's client rejects stale answers, and so would hide them |
| Small and full-size scenarios | One file, with sizes relative to `n` and times in rounds | Two sets of files would drift apart |

## Can the checker fail?

One bug per promise was seeded into a copy of the product, and the committed scenario was run with 7 validators.

| Seeded bug | Scenario | Finding |
| --- | --- | --- |
| `is_parent_settled` returns true; the two P1 assertions removed | `forks` | P1: the parent of height 80 is not the block certified below it |
| Superseded shares are not erased | `exact-quorum` | P2: five disks contain a superseded share |
| Signers and verifiers make each epoch one height too long | `exact-quorum` | P3: height 161 of epoch 1 names epoch 0 |
| The journal and the history skip `fdatasync` | `power-loss` | P4: height 80 is on 0 of 7 disks after the power loss; the plain kill before it showed 7 of 7 |
| `latest` is served before recovery | `rolled-back-disks` | P5: latest height 10 after 169 |
| The quorum is one too small | `below-quorum` | P6: 4 of 7 signers |

Three needed a second attempt:

- **P5 was missed.** A restarted node catches up in milliseconds, and pollers asked every 100 ms. They now retry every 2 ms while their server is down, and caught the same bug 8 times in one run.
- **P4 with only the journal's sync removed was not caught**, because a node also syncs a height before it serves it, and the clients of a 7-node run read from every node. Small runs therefore say little about the journal's sync; the simulator's `signer_refuses_another_block_after_power_loss` covers it.
- **The first P3 bug** left one of the verifier's checks intact, so the chain stopped at the handoff height. That failed P6 instead.

## A wrong test

`wiped-disks` and `disk-faults` first failed with "has_share false" 60 s after the last round. They had the production epoch length, and with it a 120 s ceremony window. A validator that is wiped just before a refresh opens is listed with a key that it has lost, and never responds, so the refresh waits a whole window. The 30 s requirement is for a devnet, so scenarios with long epochs now get a devnet's window of 8 rounds. Limits, seeds and fault times stayed.

## 400 validators, commit 60a2cf0

One quiet 32-core virtual machine (AMD EPYC), 500 ms rounds, 32 clients and a relay. The genesis ceremony took 33 to 38 s there from Open to Seal, with every member taking part. P1 to P5 and P6's liveness passed in all eight runs; seven failed on time.

| Scenario | p50 | Worst window p99 | Failure |
| --- | --- | --- | --- |
| `collector-kills` | 133 ms | 530 ms | none |
| `exact-quorum` | 120 ms | 924 ms | The handoff opened 30 s late and was carried over |
| `complaint-storm` | 236 ms | 644 ms | The handoff needed more than its 40 s and was carried over |
| `cheating-dealers` | 160 ms | 3,047 ms | Latency around Open; carried over |
| `bad-partials` | 161 ms | 8,604 ms | 19 terms in the first 25 s |
| `dishonest-handoff` | 325 ms | 10,830 ms | 24 terms; a refresh ran from 14 s to 81 s, so the handoff was carried over |
| `power-loss` | 151 ms | 7,859 ms | First certificate 17 to 19 s after the restart |
| `wiped-disks` | 300 ms | 23,108 ms | The refresh had not finished when the quorum needed the wiped members |

`below-quorum` passed with 400 validators on a busy shared machine, a few minutes before that commit: first certificate 735 ms after the 267th validator restarted, backlog of 40 heights drained after 1.4 s.

With 40 validators on the shared machine, `partitions`, `disk-faults`, `forks`, `absent-members`, `rolled-back-disks`, `dishonest-handoff`, `false-accusers` and `handoff-kills` passed. `handoff-crash-points` (120 crashes) failed only on latency, 7.7 s, at a load average above 400. In the same minutes six independent 10-validator runs all stopped for 6 to 8 s at the same instant, so timings there mean little.
