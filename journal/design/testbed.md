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

One quiet 32-core virtual machine (AMD EPYC; the next run's machine of the same kind, with the same timings, was a Zen 3 without AVX-512 IFMA), 500 ms rounds, 32 clients and a relay. The genesis ceremony took 33 to 38 s there from Open to Seal, with every member taking part. P1 to P5 and P6's liveness passed in all eight runs; seven failed on time.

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

## 400 validators, commit 0724674

One quiet 32-core Zen 3 machine without IFMA. P1 to P5 and P6's liveness passed in all seven runs, and every run failed on time. A ceremony of 400 costs that machine 33 to 40 s, and the scenarios give a handoff 40 s, joiners' start included. No handoff completed there, so these runs say nothing about P2 and P3 across a handoff.

| Scenario | p50 | Worst window p99 | Failure |
| --- | --- | --- | --- |
| `exact-quorum` | 119 ms | 499 ms | The handoff again opened 29 s late; carried over |
| `complaint-storm` | 208 ms | 600 ms | Carried over |
| `false-accusers` | 187 ms | 1,054 ms | Carried over |
| `bad-partials` | 154 ms | 4,031 ms | 7 terms in the first 7 s |
| `dishonest-handoff` | 316 ms | 3,312 ms | 21 terms; carried over |
| `power-loss` | 772 ms | 8,392 ms | First certificate 19 s after the restart |
| `wiped-disks` | 271 ms | 23,885 ms | The refresh was activated 81 s after the restart |

`turnover` passed with 40 validators on the shared machine: 11 handoffs of 4, each with a storm, worst window p99 981 ms.

One run of the small `handoff-kills` test failed because a concurrent test run held the same loopback address. Two validators could not restart, and the checker reported both their exits and the superseded shares left on their disks. Each test now reserves its address.

## 400 validators on 16 machines, commit 51ef9bb

The same scenarios, unchanged, one part per host. These 13 had reported when this was written; `deployment.md` has the later run of all of them. P1 to P5 and P6's liveness passed in all.

| Scenario | p50 | Worst window p99 | Failure |
| --- | --- | --- | --- |
| `bad-partials` | 61 ms | 170 ms | none; a suspicious collector no longer lifts its quarantine |
| `below-quorum` | 73 ms | 345 ms | none; first certificate after 615 ms |
| `collector-kills` | 55 ms | 257 ms | none |
| `complaint-storm` | 64 ms | 1,242 ms | none |
| `dishonest-handoff` | 65 ms | 561 ms | none |
| `forks` | 66 ms | 1,727 ms | none |
| `handoff-crash-points` | 77 ms | 749 ms | none |
| `power-loss` | 50 ms | 69 ms | none; first certificate after 9.6 s |
| `rolled-back-disks` | 57 ms | 1,557 ms | none |
| `wiped-disks` | 64 ms | 705 ms | none |
| `exact-quorum` | 53 ms | 262 ms | Carried over, so the late Open was not the slow machine's fault. Commit 28bd490 addresses it |
| `cheating-dealers` | 58 ms | 931 ms | 7 honest validators missed the genesis Open and got no share, which with 133 disqualified left too few dealers. Commit 837aa17 addresses it |
| `handoff-kills` | 71 ms | 5,272 ms | Restarts in a ceremony took 14 to 18 s against a limit of 15 s, and no handoff completed. Not fixed |
