# History store

## Problem

Every node and relay keeps every final certificate: 63 million per year. The targets are a start within 2 s and a
lookup p99 of 5 ms at 10 million heights, with flat memory, in a validator whose whole budget is 32 MiB. Heights
arrive out of order (a joiner gets the latest first), and 400 processes can share one disk. The plan was a
well-kept embedded store unless measurement ruled it out.

## Options

- **redb 3.1**, a copy-on-write B-tree in pure Rust, keyed by height, with a 4 MiB cache.
- **A record file.** The committee size is constant, so every final certificate of a chain has one size, and a
  height maps to an offset. Each record has a CRC-32; gaps are file holes; a small checkpoint lists durable ranges.

The redb side is in the benchmark of commit 5f2a365 (`pelagic-load history --engine redb`), and 5e65e2d removes it.
No other store was measured. These runs shared a 32-core machine with compiler jobs, so read the ratios.

| 10 million heights, one run | record file | redb |
| --- | --- | --- |
| fill, syncing every 20,000 | 21 s | 52 s |
| disk per height | 309 B | 594 B |
| start after a crash, cold cache | 1 ms | 12.6 s |
| lookup by height, p50 / p99 | 0.10 / 1.8 ms, cold | 0.007 / 0.015 ms, warm: its recovery had just read the whole file |
| resident memory | 4.3 MiB | 8.7 MiB |

| 400 processes appending together, three alternating runs | record file | redb |
| --- | --- | --- |
| insert without sync, p50 | 0.024, 0.024, 0.025 ms | 0.138, 0.145, 0.141 ms |
| insert with sync, p50 | 23, 22, 23 ms | 147, 144, 128 ms |
| insert with sync, p99 | 34, 34, 34 ms | 216, 193, 165 ms |
| bytes written per height | 0.3 KiB | 36 KiB |
| resident memory | 4.5 MiB | 5.4 MiB |

## Decision

The record file. redb's synced commit alone is twice the 70 ms latency target when 400 processes commit together,
and its default crash recovery misses the start target by 6x. Its quick-repair mode trades commit time for recovery
time and was not measured, since commits were already the problem. Memory, which was the expected objection, did not
matter once its cache was capped.

Details that followed from power loss:

- **No header.** The record size is known only at the first insert, and an unsynced header could be lost while later
  records survive. The size and format version are in the file name.
- **The checksum covers the height and the anchor**, so a record at the wrong offset is invalid too.
- **Records found by the start-up scan count as unsynced.** After `kill -9` they may be in the page cache only.
- **No round index.** Rounds increase with height, so a binary search does: 0.9 ms p50 and 4.2 ms p99, cold.
- **`fsync` on first serve.** A node's journal already makes a certificate durable, so a node without clients pays
  no second `fsync` per height.

## Mistakes

- The first version clipped the checkpoint to the file's length in memory only. After a truncation and a later
  insert, the old checkpoint covered holes again. Reads still failed their checksums, but the gap was invisible to
  backfill until then. Opening now discards such a checkpoint on disk.
- Treating every invalid record as missing is right for serving, but it hid a flipped bit from `pelagic audit`.
  `find_damaged_heights` separates damage from sectors that were never written.

The power-loss test zeroes every subset of the unsynced pages. It assumes that a disk writes a 512-byte sector
atomically, since a new record shares a sector with a synced neighbor. `torn-writes.md` removes that assumption.
