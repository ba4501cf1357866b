# The signing journal

## Problem

A validator makes a record durable before each of its three signatures per height. On one machine, 400
validators do so at the same moment on one virtual disk, so three commits are most of the 70 ms target.

All timings here are from a 32-core virtual machine that ran other builds and tests, with ext4 on one
virtio queue. They guided the design and are not benchmark results.

## Designs

400 threads each commit 300 bytes at the same moment, 20 times; three alternating runs. The program is
`crates/pelagic-node/examples/journal_designs.rs` in commit 801f46f, removed in 879a6d6.

| design | median time to 267 commits | worst | CPU per commit |
| --- | --- | --- | --- |
| `redb` 3, one transaction | 58, 53, 49 ms | 150 ms | 1 ms |
| append, `fdatasync` | 19, 21, 19 ms | 30 ms | 0.36 to 0.49 ms |
| overwrite a pre-written file, `fdatasync` | 23, 26, 23 ms | 47 ms | 0.40 to 0.58 ms |
| the same with `O_DIRECT` | 20, 22, 17 ms | 25 ms | 0.37 to 0.51 ms |
| `O_DIRECT` and `O_DSYNC` | 22, 22, 20 ms | 38 ms | 0.34 to 0.48 ms |

The embedded store alone would cost 160 ms per height, which rules it out. The baseline used the buffered
overwrite, on the guess that avoiding metadata must beat appending. It was the slowest of the plain designs.

In a timing model of the three collections, with 400 real node processes and busy loops for cryptography,
`O_DIRECT` alone cut the median height from 92 to 78 ms and the CPU from 1.03 to 0.87 core-seconds (one run
each). It is the design in use (aa4f18d). Appending is close in time, but it needs a rename and a directory
sync to compact. Two pre-written files that alternate make compaction an ordinary commit.

## The limit

A C program separated the costs for 400 writers: the direct writes alone take 8 ms to the 267th, flushes of
unchanged files alone 6 ms, and both 15 to 18 ms. The size (512 or 4,096 bytes) does not matter, and the kernel
merges the 400 flushes into about 10. The time grows with the number of requests, by about 20 µs each: one
queue completes them and wakes their threads one after another. Confined to four cores, the same program took
10 ms, which points to the cost of waking idle virtual CPUs, not to the storage.

So three commits cost about 50 ms on this machine in any format, partly overlapped with the broadcasts. The
timing model ran at 30 ms without commits and at 52 to 80 ms with them. Only fewer commits per height, or a
disk per validator, would go lower.

## Inline or on a disk thread

In the timing model, with fan-out, committing on a separate thread was no faster than inline (77 against 61 ms
in one pair of runs, 72 against 71 and 80 ms in another) and cost 6 to 24% more CPU: it adds two wake-ups per
commit. Inline also gives group commit for free, since whatever arrives during one commit is the next batch.

A disk thread on the collector alone, so that it reads signatures during its own commit, gave 59 against 61 ms
and 52 against 71 ms. Identical runs differed by 20 ms, so that gain was unproven. In the real node it is 1 to
3 ms (`certification-path.md`).

## Torn or corrupt

A reused file has no end marker, so each frame carries its generation, and its checksum covers its offset.
One commit is in flight at a time. An invalid frame followed by a valid one of the same generation is
therefore corruption, and stops the node; otherwise it is a torn tail. The first generation is random, because
block hashes come from outside and could otherwise spell a frame.

Up to 0.2, damage to the last commit looked like a torn write, and the node silently forgot a vote or lock that it had sent.
So did a zeroed last block, with every commit in it. The options, none of which may add an `fsync`:

| option | verdict |
| --- | --- |
| Treat any invalid tail as a lost journal | A power cut that tears the writes of most members leaves fewer than `f + 1` intact journals, and halts the chain. |
| A checksum per 512-byte sector, so that a torn write leaves only valid sectors | It needs a new format, and a disk that tears a sector would stop a healthy node. |
| Each frame twice in one write | It repairs a flipped bit, but a lost block takes both copies. |
| After each `fdatasync`, overwrite a 28-byte file with the end position, and never sync it | Chosen. |

That position is never ahead of the disk, so it gives no false alarm, and it catches any kind of damage. It costs one buffered
`pwrite` per commit, which was not timed. It misses only a double fault: a power loss before the kernel has written the file
back, and damage to the commits of just that interval. That fault was later shown on real processes, and the file is now
synced (`torn-writes.md`).

The audit found another rollback: with `journal-0` and `format.json` removed, a new random generation competed with the outdated
one in `journal-1`. Both files are now created together. A process test damages every file of a data directory in six ways.
