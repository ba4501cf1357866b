# How many syncs a journal commit waits for

[Two mirrors](mirrored-journal.md) have since replaced this design.

## Problem

A start must tell a torn commit, which it drops, from a damaged one, which it must not forget (bug 7). Syncing the end position after
the records did that, and doubled each commit's latency. With 200 ms syncs, finality fell behind for good.

## The limit

A power loss may destroy every block that is being written. If a commit returns after one round of syncs, those blocks are all that
proves it, and their later destruction leaves the same bytes as a tear. Only a write after that round tells the two apart. So a design
either waits twice, or has an interval in which it relies on redundancy.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Overlap the end position's sync with the next commit, and acknowledge after both | Throughput recovers, but a height takes 6 syncs and the history's 2: 1.6 s before any queueing |
| Acknowledge before the end position is synced | Bug 7 again: a power loss and one flipped bit |
| Stop at any invalid tail | A power cut that tears most members' commits halts the chain |
| Two copies in one write | One sync and no thread, but one damaged range takes both, and the files' format changes |
| **A copy in another file, synced concurrently; the end position follows** | Chosen |

Two copy files alternate, so a commit never overwrites the copy or the position that protects its predecessor. A position is written
before the commit returns. The next commit's copy syncs it at no cost, or else the copy thread does after 1 s. At first the scrub did, and a tester
showed the last row below with those 20 s.

| fault | two syncs in sequence | now |
| --- | --- | --- |
| The last commit is damaged, with or without a power loss | the node stops | restored |
| It and its end position are damaged | the node stops | restored |
| It, its copy and its end position are damaged | | the node stops |
| A power loss before the position's sync, and damage to the commit in both files | | taken for a tear |

The last row takes three faults, where bug 7 took two. The limit above shows that no design with one round avoids it.

The journal files keep their format, and `journal-end` still has the newest position, unsynced. So the data directory keeps version 4.
A first version made `journal-end` one of the alternating files, which left it a commit behind for the earlier builds of that version.

## Numbers

The testbed with 4 validators and 120 rounds of 500 ms, and every sync delayed by 200 ms for 110 of them. The three runs shared
three cores of a busy machine.

| build | p50 | p99 |
| --- | --- | --- |
| one sync, with bug 7 | 1,169 ms | 1,241 ms |
| two syncs in sequence | 11,019 ms | 22,208 ms |
| two concurrent syncs | 1,379 ms | 1,455 ms |

The remaining 200 ms were the history's second sync. At an epoch's end the journal waits for the history too, so that was not enough.
With 7 validators and one handoff:

| build | p50 | p99 |
| --- | --- | --- |
| one sync, with bugs 6 and 7 | 1,192 ms | 1,750 ms |
| the journal's syncs are concurrent | 1,403 ms | 2,313 ms |
| the history's are too | 1,206 ms | 1,605 ms |

A history's snapshot is now synced together with its records, so it cannot claim that they are durable. `synced-4.bin` does that afterwards,
without a sync. After a power loss, `audit` may therefore count a zeroed record of the last sync as missing instead of corrupt. Claiming
them early was rejected: `audit` would report every power loss during a sync as damage.

The delay is injected per call: a device that
serializes its flushes gains less. 400 validators were not measured.

## Waiting twice on a fast disk

The design above left its gap on every disk, for the sake of the slow ones. A model then showed the last row of the faults on real
processes (`bug-new-double-damage-after-power-loss.md`), and tried to close it.

A doubtful tail is recognizable: the commit and its copy are both invalid, and no position covers them. But a power loss during the
first round leaves the same bytes, and one power cut can leave them on most members, which commit at the same time.

| treatment of a doubtful tail | verdict |
| --- | --- |
| Stop | After that power cut the chain halts, and the remedy for a corrupt journal discards more than `f` members' locks |
| Count it as a lost journal | Recovery then needs `f + 1` intact journals, so the same cut halts the chain. It also prevents no second vote: every start already counts as faulty until its open heights are final (S15) |
| Abstain at every position that the commit may have voted at | With more than `f` such members, those heights never get a quorum |
| Always sync the position before returning | No doubtful tail was acknowledged, but the p99 is 9.6 s at 200 ms per sync |
| **Do so unless the first round took 100 ms** | Chosen. A commit's waits then total about 200 ms at most, or one sync, and 200 ms are known to keep the 2 s |

The testbed with 7 validators, one handoff and 120 rounds of 500 ms; one run each. Both builds ran at once on five cores, and the
new one with less optimization.

| delay per sync | p50 and p99 before | p50 and p99 now | gap now |
| --- | --- | --- | --- |
| 0 | 27 and 218 ms | 32 and 189 ms | closed |
| 90 ms | 391 and 715 ms | 974 and 1,097 ms | closed |
| 200 ms | 1,180 and 1,560 ms | 1,193 and 1,645 ms | open |

By the limit above, the last row has to choose between the gap and the 2 s. `PelagicFsyncSlow` fires on a disk that is that slow.

## Waiting twice on a slow disk

The first table rejected overlapping by calculation. Built, it costs less than that suggested. After a slow first round, the driver reports
`Input::JournalWritten`, which lets the next commit start, and syncs the end position on another thread and handle. Only then does
`Input::Persisted` release the signatures. The same testbed, with test builds on four shared cores; one run per cell, as p50 and p99 in ms:

| delay per sync | no second wait | signatures and block replies wait | **only signatures wait** |
| --- | --- | --- | --- |
| 110 ms | | 865 and 969 | |
| 150 ms | | 1,116 and 1,452 | |
| 175 ms | | 1,716 and 1,931 | 1,386 and 1,763 |
| 200 ms | 1,187 and 1,621 | 2,125 and 2,985 | 1,764 and 2,154 |
| 250 ms | 1,788 and 2,521 | | |

With two waits, a reply can take longer than a round, so a chain node that submits one block at a time falls behind. The last column was chosen:
a forgotten vote or lock can make a correct member sign twice, whereas a forgotten block is only submitted again.

**Cost.** A quorum keeps the 2 s with syncs of up to about 185 ms instead of 220 ms, by interpolation.
A recorded run with syncs of 65 to 195 ms, 80 ms between regions and forks had 4 of 101 heights above 2 s, up to 2.65 s. The preceding build passed it once.

## Block replies, and the serial syncs that remain

That choice left a way to lose an acknowledged block, so replies now wait too. Two attempts tried to win the time back. The same testbed,
with four runs at once on five cores; one run per cell, as p50 and p99 in ms:

| build | 175 ms per sync | 200 ms per sync |
| --- | --- | --- |
| only signatures wait | 1,335 and 1,746 | 1,678 and 2,192 |
| **replies wait too** | 1,383 and 1,745 | 2,309 and 3,083 |
| and the chain node submits without awaiting the last reply | 1,344 and 1,719 | 1,676 and 2,030 |
| and an append syncs the history beside its records, instead of before them | 1,340 and 1,741 | 1,727 and 2,035 |

So the wait costs only a chain node that submits one block at a time. The last row gained nothing, and would let a recovered journal become durable
before its history, so it was dropped. The other serial syncs were examined, and not removed:

| sync | why it stays |
| --- | --- |
| The end position of a vote or lock | Without it, a correct member can forget either, and sign twice |
| The end position of a receipt | A member that forgets the certificate unnoticed still claims an intact journal, on which a recovery's `latest` relies (P5) |
| A lock's first round, by writing it with the vote | A start would have to assume locks that had no quorum. After a power cut at a fork, more than `f` of them on each side never release |
| The history's, before a certificate is served | A server's `latest` could decrease after a power loss |

Seven syncs in sequence exceed 2 s from 286 ms each, and from about 185 ms where consecutive heights queue for one journal.
`finality_is_timely_on_slow_disks` is the expected failure. It uses 300 ms, so that no schedule can pass it.
