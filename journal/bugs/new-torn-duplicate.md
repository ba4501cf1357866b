# A torn duplicate was never written again

**Found by** a model that tested [the duplicates](../design/duplicate-records.md) on processes. No release has it.

**Symptom.** A relay's `duplicates-v1.bin` ended inside a slot, as after a power loss. The relay restarted. After a later damaged block of records, that height answered 503, also after its seal.

**Cause.** The pass after a start copied only the records whose slot had the size 0.

**Fix.** It copies each record whose slot lacks the height's digest. That costs one read of the digests and one SHA-256 per slot, once per start. A comparison with the records would read more, and would replace an intact duplicate by a record whose corruption the CRC-32 misses.

**Test.** `torn_duplicate_is_written_again_after_a_start`.
