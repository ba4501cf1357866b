# A journal commit with one round of syncs

[Two mirrors](mirrored-journal.md) have since replaced all of these. The variants and their measurements are in [a patch](one-sync-journal.patch) against 8887da1b, as
`crates/pelagic-storage/src/journal/variants.rs` and `tests/crashes/variants.rs`. No node runs them yet.

## Problem

A commit takes three syncs in two rounds: the record and its copy, and then the end position ([why](journal-copies.md)). A height has three commits, so
with the history's it waits for seven rounds. A faster journal may become the default only if a member that counts as correct never forgets an acknowledged record.

## Variants

Two choices are independent.

| layout | a commit's first round |
| --- | --- |
| Two files | The released format: two writes and two concurrent syncs. The position follows without a sync, and the next commit's copy syncs it. |
| One write | Both copies in one write to one file, and one sync. The next commit is the end position. |

| acknowledgement | it waits for |
| --- | --- |
| Confirmed | A second round of its own: the position's sync, or an empty commit |
| After the next | The first round of the next commit. An idle journal would confirm instead. |
| Immediate | Only the first round |

Both layouts lose no commit to a crash or a failure at any write, with a second crash during recovery.

## Damage

On the [simulated disk](simulated-disk.md), 40 seeds of four commits each, then a power loss that drops what is unsynced, then every fault of each kind on the blocks in use.
A cell counts the starts that forgot an acknowledged commit, those that were refused, and all.

| variant | one block | any two blocks | 64 KiB of one file |
| --- | --- | --- | --- |
| Two files, confirmed (released) | 0, 54, 482 | 0, 798, 2,746 | 0, 54, 482 |
| Two files, after the next | 0, 54, 482 | 0, 645, 2,746 | 0, 54, 482 |
| Two files, immediate | 0, 54, 482 | **73**, 645, 2,746 | 0, 54, 482 |
| One write, confirmed | 0, 0, 934 | 0, 269, 10,751 | **285**, 112, 934 |
| One write, after the next | 0, 0, 654 | 0, 136, 5,167 | **176**, 16, 654 |
| One write, immediate | 0, 0, 654 | **71**, 136, 5,167 | **257**, 16, 654 |

One write was expected to be safe once the next commit confirms it. It is not: the commit, its copy and its confirmation are adjacent, so one damaged range
takes them all. It does repair every single block, where two files hold copies of only the last two commits.

No start forgot silently: each of those found invalid bytes after its last commit. But so does a start after a plain tear. Of 8,000 power losses during a first round, 35% left
such a doubtful end with two files, and 25% with one write. Those shares follow from the simulated disk's probabilities, which are not a device's. They show that one power cut can put more than `f` members in doubt.

## Cost

1,000 commits of 300 bytes without a pause, on ext4 on a virtual disk, in three alternating runs of a test build. The machine was shared, with a load of 90 on 32 cores.
The median latency of one variant varied up to fifteenfold between runs, so no latency is reported; it needs an idle machine.

| variant | syncs | rounds per commit | rounds until the acknowledgement | processor time, µs |
| --- | --- | --- | --- | --- |
| Two files, confirmed (released) | 3 | 2 | 2 | 398 to 579 |
| Two files, after the next | 2 | 1 | 2 | 256 to 299 |
| Two files, immediate | 2 | 1 | 1 | 235 to 368 |
| One write, confirmed | 2 | 2 | 2 | 267 to 368 |
| One write, after the next | 1 | 1 | 2 | 184 to 288 |
| One write, immediate | 1 | 1 | 1 | 143 to 295 |

The syncs were counted, and the rounds follow from the code.

## Conclusion

- **Two files, after the next,** is the only faster variant that forgot nothing. It keeps the format, halves the rounds of a busy journal, and saves a third of its syncs.
  The driver has most of it: after a slow round it already reports `JournalWritten`, and syncs the position beside the next commit. It would do so at any speed, and skip that sync when a commit is waiting.
- That does not shorten a single height. Its six rounds fall to three only with an immediate acknowledgement, which forgets after a power loss and damage to both copies.
  So that can only be a switch, or needs a protocol in which a doubtful member abstains and the chain still resumes. If it is built, two files are the safer layout.
- Otherwise rounds must leave the critical path in the protocol, as with reserved votes. That was not built.
