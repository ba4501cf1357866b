# A second copy of each recent record

**Problem.** [The rest of bug 156](../bugs/156-unsealed-height-changes-bytes.md). A server that has lost the only copy of a variant can only withhold the height or change it, and testers had reported each as a bug.

| option | verdict |
| --- | --- |
| Ask peers by digest | Argued. It needs a new message, a relay has no such request, and the variant may be on no other disk. |
| Correct the record by its checksum | Argued. It covers one bit, and no sector. |
| A mirror that reads use at once | Argued. A corrupt record would no longer become missing, which changes every path of repair. |
| A ring of duplicates | Argued. Overwriting part of an evicted page reads the disk, on the protocol thread. |
| **A sparse file by height, which only a repair reads, and whose old blocks are freed** | Chosen. |

The first plan exchanged the variant only in `History::insert`. A repair by a sealed chunk would then have left a record that differs from the seal, without a file of variants, until the next scrub. So `Chunk::accept_bytes` asks for it too.

A duplicate has no checksum. It counts if it has valid signatures, and its height has no other intact digest. [The digest alone](../bugs/new-duplicate-of-another-anchor.md) was not enough. The file is never synced: after each start, a background pass copies the records that have none, 4,096 per second, which also covers an upgrade.

With two copies, withholding is the answer to a double fault only. So the rule that gave up an unsealed original is deleted, and a substitute in the running epoch is withheld too.

**Cost.** One more read and one unsynced write per insertion. In three alternating runs of 300,000 heights in the test profile, a single insertion took 17.1 to 17.8 µs instead of 11.5 to 13.2,
and a height in a batch of 1,024 took 3.0 to 3.3 µs instead of 2.9. 382 bytes for each height of two epochs: 33 MB at the default length. A file system that cannot free blocks keeps all duplicates, with a warning.
A height whose two copies are lost can be a 503 on that server for good.

**No fix exists** for the loss of the digest too, as on a new disk: two servers that have served different variants are then in the same state. Only a single valid certificate per height would help, and the bitmap is part of the fixed format.
