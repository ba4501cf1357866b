# An append during a read error destroyed synced records

**Found by** a model that read the storage fixes. It could not show a loss; a test with a longer fault did.

**Symptom.** While reads failed with `EIO`, an append filled the rest of its block with zeros. The next syncs dropped the copies
of those records, because they could not read them either. Up to 13 intact final heights were gone for good.

**Cause.** The fix of bug 44 took every unreadable block for a bad sector, which only a write of the whole block repairs.

**Fix.** No write changes an unreadable record whose certificate is unknown (H6). The history keeps the records beside each
missing height in memory, so an append can write the whole block. If a record of the block is unknown, the new ones are deferred:
reads return them from memory, and each sync stores them with the other copies, until the block is readable or wholly known.

| option | verdict |
| --- | --- |
| Stop the node | A bad sector would again stop every start, since a repair can arrive one height at a time |
| Overwrite after a number of attempts | Any number loses records to a longer fault |
| **Defer the write** | Chosen. It needs no guess about the error, and no new format |

**Same mistake elsewhere.** `digests-v1.bin` is still written this way, and is a cache. The journal, the secrets and the blobs
are replaced only with known content.

**A bug of the fix.** A model testing it restarted all validators while `synced-*.bin` were unreadable too. The start took them for
empty, and so dropped the deferred heights. It now fails if more than one is unreadable, which no single bad sector explains.

**Tests.** `crates/pelagic-history/tests/unreadable.rs`, which emulates the fault. No real bad sector was tested.

**Cost.** About 4 KiB of memory on each side of a gap.
