# An unreadable erasure list recorded nothing

**Found by** a model testing the storage, on real processes.

**Symptom.** With a bad sector in `identity.erased-v1.bin`, a restored `data/` revived each share that was erased since, and those
that the sector had listed. The node only warned.

**Cause.** The list had one copy. `add_secret` skipped its write if it could not read that, so that one read error would not empty it.

**Fix.** The list has two copies. A start needs one readable copy, unless neither exists. From then on memory has every digest, so
each erasure, and the scrub every 20 s, may replace an unreadable file.

| other option | why not |
| --- | --- |
| Append without reading | The kernel must read a block to change a part of it, and the digests in the bad sector stay lost |
| Keep the unreadable file, and continue in a new one | It loses those digests too, and the number of files has no bound |

**Tests.** `bad_sector_in_the_erasure_record_revives_no_erased_share` and `validator_does_not_start_without_a_readable_erasure_record`.

**Cost.** Two more syncs per erasure. A node with two unreadable copies does not start until they are readable or deleted.
