# A torn duplicate was never written again

**Found by** a model that tested [the duplicates](../design/duplicate-records.md) on processes. No release has it.

**Symptom.** A relay's `duplicates-v1.bin` ended inside a slot, as after a power loss. The relay restarted. After a later damaged block of records, that height answered 503, also after its seal.

**Cause.** The pass after a start copied only the records whose slot had the size 0.

**Fix.** It copies each record whose slot lacks the height's digest. That costs one read of the digests and one SHA-256 per slot, once per start. A comparison with the records would read more, and would replace an intact duplicate by a record whose corruption the CRC-32 misses.

**A regression of that fix.** A second model found that, without its digest, an intact duplicate was replaced by such a record after all. The repair then served another variant, in 2 of 2 runs on processes, and in none of 2 before.
It takes a lost digest and a corruption with a valid CRC-32, which the test forges. Now a record replaces other bytes only if its signatures are valid. An equal slot is not written, which spares 13 MB at 35,000 heights without digests.

**Tests.** `torn_duplicate_is_written_again_after_a_start` and `record_with_an_undetected_corruption_does_not_replace_its_duplicate`.

**On a relay,** with an upstream of other variants and a later corrupt block of records. Every height returns with its bytes after random bytes in the whole file of duplicates, and after the loss of every other sector with intact, deleted, random or 0.4.0's digests.
85 trials of random power losses pass. So does a forged snapshot `sequence` of 2^63 - 1 or 2^64 - 1 (1fff3765), but the release build passed that before too.

| a relay's start with 35,000 heights on tmpfs, 3 runs each | c6fc7c09 | the first fix |
| --- | --- | --- |
| Until the first certificate | 24 to 49 ms | 17 to 31 ms |
| Processor time in 14 s | 150 to 200 ms | 160 to 230 ms |
| The same without digests | 300 to 360 ms | 390 to 490 ms |
