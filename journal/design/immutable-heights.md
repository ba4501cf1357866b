# Keeping the bytes of a sealed height

A height can have several valid certificates, and a server's URL for it is `immutable`. 0.4.0 relied on the seal and the file of variants to restore a pruned or corrupt
record. Three paths consulted neither, and each file was a single copy ([156](../bugs/156-sealed-height-changes-bytes.md)).

## Relays and `import`

| option | result |
| --- | --- |
| Take a sealed height only from a chunk of the stored seal | Argued, not built. A lost seal may be replaced by another, and a deleted file of variants looks like none. A seal whose chunks nobody serves would block heights that were never served. |
| Refuse every chunk whose variants are corrupt | Argued, not built. It fails 1,024 heights forever, although an upstream has the variant. |
| Compare with `digests-v1.bin`, which outlasts a record; an entry with 4 of 8 equal bytes counts as damaged | Built. It tolerated flipped bits, but `copy_resumes_after_a_crash_at_any_write` failed at once: a power loss can fill a block with garbage, which then refused its heights forever. |
| **The same, with a checksum in each entry** | Chosen. 5 bytes of the hash stay, and 3 become a CRC. Only a seal, with its variants, overrules a damaged entry. So either one can be lost. At first any valid certificate did, which would have exposed every height that 0.4.0 had pruned. |

The first 5 bytes are those of 0.4.0, so the file needs no migration, and a read adds the checksums. The entry of a height that 0.4.0 has pruned has no checksum, so its sector [decides](../bugs/new-sealed-height-changes-bytes-again.md) whether it is damaged.
The comparison made the copy by ranges simpler: it verifies signatures, with or without a seal. Only the height that differs gets a 503, and no longer its chunk.

An unsealed height is not compared. A power loss can keep the digest of a record that was never served, and a stream must not wait for that variant.

## Validators

The ledger counts a height as stored when it emits the write, so the history cannot refuse one. The ledger therefore ignores single certificates of sealed heights, and the copier repairs them
under the stored seal.

That cannot be unconditional. A variant may be left on no disk, and a hole in the last two epochs keeps a validator unready. The repair ends after eight *refusals* of the chunk.
The usual limit of eight attempts would let a partition change the bytes. Counting only while peers answer probes was rejected, since the protocol must work without probes.

The first fix left three cases: the peers refuse the chunk, a `history_sources` server with another seal answers first, and a start fetches a hole in the newest epoch
forward, by signatures. A [second fix](../bugs/new-sealed-height-changes-bytes-again.md) closed the second, and narrowed the others.

## Epochs of several segments, and a long copy

One run of `pelagic-bench joining --epochs 35 --epoch-length 300000 --round-interval-ms 4`, on three shared cores: 10.5 million heights in 70 segments.

| step | result |
| --- | --- |
| `audit`, `export`, `import`, a relay's copy | 8.6 s, 7.1 s, 14.1 s and 11.6 s; each succeeded |
| a validator without a disk | ready after 31.5 s without 9,951,200 heights, which it copied in 572 s with 29 MiB; the chain paused meanwhile |
| 659 of its heights, read late in that copy, half at a segment's edge | 604 equal to a member's, and 55 times 503 `history_unavailable` |
| a new pruned relay below it and a member | all 70 seals; 40 of 40 heights equal; `audit` and `export` exited with 0 |
