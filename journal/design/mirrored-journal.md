# Three syncs per height

The analysis, the code and the measurements are a model's. The rules are S5, S6 and S17 of [safety.md](../../docs/protocol/safety.md), and J1 to J4 of `pelagic-storage/src/journal.rs`.

## Problem

A height took three commits of three syncs each. With the history's, a client waited for seven in sequence. On one disk, 200 members at 100 ms
took 201 / 359 ms, and most of that was flushes. [A commit with one round](one-sync-journal.md) was known to forget after a power loss and damage to both copies.

## What each sync protects

A power loss may destroy every block of a running write. Later damage can do the same to a finished one. So after one round, an acknowledged commit
and a torn one can be the same bytes, in any layout. Only a later write tells them apart. The question is therefore which records the protocol can
afford to doubt at every start, on all members at once.

| record | if it may be lost | rounds |
| --- | --- | --- |
| A vote in view 0 | The member abstains from views 0 and 1. Timeouts need no state, so view 2 decides. It need not be written at all, if an earlier record says where to abstain. | 0 |
| A lock | The member would have to assume a lock on its own vote. At a fork, correct members then hold both sides without any quorum. Nothing releases one: the silent `f` and `f` liars may have completed either certificate, as for [corrected blocks](../../docs/security.md#corrected-blocks). | 2 |
| A certificate | It is public, and the confirmed locks fix its block. Only P5 and S16 relied on it, and a recovery can await the reported locks instead. | 1 |
| A block | Its reply promises it, but no signature does. It rides on the lock's two writes. | 0 |
| The history's record, on a node with a client | A power loss could make the server change the variant that it has served. | 1 |

## Options

| option | verdict |
| --- | --- |
| Refuse a start if every block of the last write is destroyed, and accept intact old content as proof of a tear | One round for everything. But one power cut can destroy those blocks on more than `f` disks, and the remedy discards their locks. Not built. |
| The end position in the same round | It is one more block that the same power loss destroys. Not built. |
| A slot per lock, so that a destroyed slot proves that a quorum existed | No false locks, but the quorum itself is gone. Members that never got that block cannot be convinced, and the height may stall. Not built. |
| The released files, with a position only for locks | The recovery table needs one position per commit. With gaps, a damaged position and a damaged commit look like one power loss. Not built. |
| One round for the vote, and abstention only after a torn write | Ordinary crashes would cost nothing, but a height takes four syncs. Not built; it is the fallback if abstention proves too costly. |
| Serve `latest` and streams without the history's sync | Built and landed, then withdrawn: P5 holds, but a served variant can change. It is in [a patch](mirrored-journal.patch) against d9025afa. |
| No confirmations at all | Built: `skip_journal_confirmations`. The model's `confirmed-lock` and the simulator's `lost_commits` show what it loses. |
| **Two mirrors that commits alternate between, the next commit as the confirmation, and reserved votes** | Chosen |

One write with both copies had failed because a commit, its copy and its confirmation were adjacent. Alternating files separate the confirmation, and make each
file a whole journal. That also removed the copy thread, the end files, `Input::JournalWritten`, and the special case for slow disks.

## Damage

`PELAGIC_CRASH_SEEDS=0..40 cargo test --test crashes journal:: -- --nocapture` made 204,268 restarts without damage, and none lost a commit. With damage after
a power loss, no start lost a confirmed commit. The released journal's figures are from [the earlier entry](one-sync-journal.md), whose workload has four commits instead of ten.

| damage | released: forgot, refused | mirrors: lost the unconfirmed commit, refused | starts |
| --- | --- | --- | --- |
| One block | 0, 11% | 0, 0 | 3,588 |
| Any two blocks | 0, 29% | 8%, 32% | 15,582 |
| 64 KiB of one file | 0, 11% | 19%, 0 | 3,588 |
| 64 KiB of each file | not measured | 5%, 70% | 8,494 |
| One block, and a crash during a commit | not measured | 0, 7% | 6,948 |

With the switch, the third column is acknowledged locks and blocks that are forgotten. Without it, it is at most the newest certificates. The released journal refused instead of losing those,
and its remedy then discarded the locks too.

## Gains

`pelagic bench --devnet --churn 0 --epoch-length 43200 --phase-window-ms 4000` on an idle 32-core EPYC without IFMA, with one disk. Three alternating runs per pair of rows;
those of 400 members are single runs. Latency is in ms, and the last two columns are per height and validator.

| 200 members at 100 ms | p50 | p99 | core-ms | syncs |
| --- | --- | --- | --- | --- |
| 3b399a55 | 194 to 240 | 354 to 375 | 8.8 | 8.4 to 8.7 |
| This change alone, with the withdrawn patch | 65 to 66 | 74 to 77 | 6.9 to 7.0 | 3.1 |
| Later, with compression, faster arithmetic and the runtime changes below | 55 to 60 | 64 to 75 | 5.7 to 6.1 | 3.1 |
| The same with `skip_journal_confirmations` | 47 to 48 | 53 to 59 | 5.5 | 2.1 |
| Target | 30 | 45 | 3.5 | 3 |

| 400 members at 500 ms | p50 | p99 | core-ms | syncs |
| --- | --- | --- | --- | --- |
| The later build | 118 | 143 | 10.1 | 3.1 |
| The same with the switch | 117 | 161 | 10.6 | 2.1 |
| Target | 60 | 80 | | 3 |

At 200 members a round of syncs costs 7 to 10 ms, and the vote step, which has none, 10 ms. At 400 the switch gained nothing, and 4 core-seconds per height are 126 ms on 32 cores.
So processor time now bounds that run, not the disk. Both were measured with about eleven collectors per step.

Four members on tmpfs, with every sync delayed by the testbed. One run each, on four cores of a loaded machine; p50 / p99 in ms.

| sync, round | 3b399a55 | now | floor of four syncs |
| --- | --- | --- | --- |
| 50 ms, 500 ms | 378 / 470 | 227 / 271 | 200 |
| 50 ms, 100 ms | 569 / 665 | 285 / 332 | 200 |
| 50 ms, 50 ms | 601 / 734 | 320 / 409 | 200 |
| 200 ms, 500 ms | 1,731 / 2,019 | 1,113 / 1,242 | 800 |
| 300 ms, 500 ms | 2,678 / 2,979 | 1,652 / 1,815, and 2,131 in the warm-up | 1,200 |
| 10 ms, 100 ms, three regions | 330 / 484 | 271 / 415 | 40 above the next row |
| 0, 100 ms, three regions | 237 / 422 | 228 / 383 | |

Where heights overlap, the lock, the certificate and the history's record each wait for a write that is already running. Two writes in flight would remove that, but one power loss could
then destroy both files' ends.

By count, the journal alone takes a height from nine syncs to six, and the rounds stay at six. The unconfirmed certificate saves one round and one sync. The reservation saves two rounds,
and deferring the block's record their two syncs. They were not timed separately.

## The runtime

A profile of 16 members at 100 ms without IFMA, after the journal's change, gave per height and validator: 4.1 ms of cryptography, 1.7 in the kernel, 0.5 of allocation, 0.4 in tokio, 0.3 each
in the transport and the protocol, and under 0.1 in the node. Most of those members collect. The control pass, the chain API and the status threads were each below 1%.

| per height and validator, from `strace -c` and `perf stat` | 3b399a55 | with the journal | and the runtime changes |
| --- | --- | --- | --- |
| System calls | 96 | 72 | 68 |
| `statx`; `futex`; `pread` | 15; 13; 8 | 4; 9; 8 | 4; 5; 4 |
| Context switches | 57 | 36 | 36 |

These are single runs on a loaded machine, with other changes between the builds. The runtime changes are a `journal` thread instead of the blocking pool, one read per block of an insertion,
and a UDP socket without an interest in writing. The last was expected to remove a third of the 17 `epoll_wait`, and removed none measurably. Those, and 21 calls for datagrams, follow the number of messages.
Allocation was not reduced.

## What reservations cost

A member that crashes abstains from its reserved heights. If `q` others run, nothing changes. If its vote is needed, the height takes view 2: 1.25 s in the simulator, instead of under 0.3 s.
Forks then need an election for an hour (V6). The first version reserved after every vote, and four existing tests of restarts failed; a burst took 3.35 s. Three limits fixed those:
no reservation in a burst or backlog, a release after three block intervals, and a release at a stop.

A reservation that also names the parent and the round would allow view 1, since S14 could then be checked. It can only cover one height, and was not built.

## Mistakes

- The first rule for P5 looked above the highest final certificate instead of the final height. A node that was still backfilling published too early; seed 22 found it.
- That rule first relied on the locks of the certificate's signers. But an answer holds only 18 quorums, and a pipeline up to 256 heights. So the receipt's signer relies on its own lock, and confirms otherwise.
- The first height of a chain took eight syncs: an unreserved vote, a confirmation of the history's sync, and the directory's sync after the snapshot's. The last two are gone, so it takes six.
- An abandoned height must leave the journal only with a checkpoint. Dropping it at finality would let a power loss reopen it.
- `restart_within_a_burst_drains_within_the_latency_limit_under_jitter` failed once at 2.035 s, without a change of view. Over 200 seeds, 1 of 1,600 bursts exceeded 2 s before this change and 3 after it,
  with medians of 812 and 802 ms. The cause of that tail is unknown.
