# Streaming the transcript archive

## Problem

`rolled-back-disks` peaked at 66 MiB against a target of 64, and the highest validators were all archivists
(`full-scale-runs.md`). An archivist encoded the 10 MB archive in one buffer beside its decoded dealings. It also held
two more copies, the file and its decoded list, for every request that it answered from the archive, although a reply is
at most 1 MiB.

## Decision

`Store::write_blob_parts` takes one encoded dealing at a time, and syncs after about the same number of bytes as before.
`Store::stream_blob` passes the file through a small buffer and verifies the checksum at the end, and the reader keeps only
one reply's dealings. The file format is unchanged.

A request still reads the whole file, because one checksum covers it. Two options were rejected without being built:
reading at an offset would skip that checksum, and a blob per dealing would change the format and add 800 syncs.

## Measurements

`pelagic-testbed run scenarios/rolled-back-disks.toml`: 400 validators and one handoff of 40 on one 32-core machine, three
alternating runs of each build. All six passed P1 to P6.

| Measure | Before (8c168ad) | After |
| --- | --- | --- |
| Highest peak, from the testbed | 62, 65, 65 MiB | 46, 45, 47 MiB |
| Highest `VmHWM`, sampled every 3 s | 63, 66, 67 MiB | 46, 45, 47 MiB |
| Median `VmHWM` | 39, 38, 38 MiB | 39, 38, 39 MiB |
| Latency p99 | 171, 182, 169 ms | 150, 183, 168 ms |
| Maximum latency | 237, 257, 378 ms | 196, 307, 292 ms |
| Duration of the handoff | 13.4, 14.1, 13.3 s | 12.1, 13.8, 13.2 s |

Writing and serving were not measured separately. The second build also has the refactoring of ded6ab6. The simulator's
traces of seeds 0 to 299 are identical in both builds.

## Left alone

The driver derives once whether a height awaits finality, and tells both the disk gate and the transport. A shared flag
cannot replace the two calls: the gate closes ahead of the next height and for a bounded time, whereas the transport
needs only the current state.
