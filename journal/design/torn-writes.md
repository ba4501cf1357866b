# Torn writes and damaged commits

## Problem

Storage assumed that a disk writes a sector atomically, and that an invalid last commit was never acknowledged. Real
processes broke both assumptions under emulated faults: final heights were lost, and a validator voted twice. The model
is now that a power loss can destroy every 4,096-byte block that is being written, and that any block can be damaged
later.

## The journal

With one copy and one sync, a torn commit and a damaged one are the same bytes. Only the last option was built.

| option | verdict |
| --- | --- |
| Two copies in one write | One sync, and it repairs one block. Damage to both, with a power loss, still passes for a tear |
| Two files, synced concurrently | The same latency as before, with a second thread. It has the same gap |
| Sync the end position, in two alternating slots | A zeroed end file and a zeroed commit still look like a clean end |
| Sync the end position, and write a terminator after each commit | Chosen. Damage to the commit, to the end file or to both is detected or harmless |

The padding is part of a frame's payload, so one reader handles both formats. The conversion is an ordinary replacement,
which is atomic.

## The history

| option | verdict |
| --- | --- |
| One block per record | 13 times the space |
| Keep the last block's certificates in the journal | A relay has no journal, and backfill and repairs write elsewhere in the file |
| A write-ahead log | One sync, but a second index of what is durable where, and compaction |
| Each sync stores the records beside missing heights in a small file | Chosen. The record file keeps its format, and an insertion still needs no sync |

Readers and the journal sync without waiting for each other, so each alternates between two files of its own. Those
files also list the synced heights, which tells `audit` damage from a power loss. Their size grows with the number of
holes, by up to about 8 KiB each.

## Cost

`pelagic bench --devnet --validators 7 --churn 0 --round-interval-ms 50 --epoch-length 100000 --heights 600`, on 4 cores
of a busy machine. Two alternating runs each; the counts are reliable, and the times less so.

| | before | after |
| --- | --- | --- |
| journal syncs per height and validator | 3 | 6 |
| syncs per history sync | 1 | 2 |
| KiB written per height by one validator | 13, 13 | 37, 38 |
| size of a journal file | 128 KiB | 640 and 1,024 KiB |
| history bytes per height at 400 members | 309 | 317 |
| latency p50 | 9.6, 9.6 ms | 10.8, 11.6 ms |
| peak memory | 19.7, 19.8 MiB | 19.9, 19.3 MiB |

The testbed, with every sync of all 4 validators delayed, at 500 ms rounds; one run each:

| delay per sync | p99 before | p99 after |
| --- | --- | --- |
| 100 ms | 413 ms | 1,216 ms |
| 200 ms | 1,212 ms | 9,644 ms |

So the slowest disks on which a quorum keeps the 2 s are now half as slow. `PelagicFsyncSlow` fires at 100 ms per
commit, or 50 ms per sync. Two concurrently synced files would restore the former limit, at the price of the gap above.
400 validators were not measured here. `journal-copies.md` has since replaced the journal's second, sequential sync.

## Mistakes

- The first version opened its small file at each history sync. A server without a free descriptor would then have
  stopped at once, so the files stay open.
- It dropped the copies at a start without syncing the record file, although a killed process may have restored records
  without a sync.
- It created those files at their first use, so a directory's set of files depended on who had synced.
