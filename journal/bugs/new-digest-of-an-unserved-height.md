# A pruned relay insists on a variant that it has never served

**Found by** a model, in 1 of 63 random series of power losses of relays with sealed epochs. The build before the duplicates has it too. **Open.**

**Symptom.** A new pruned relay lost power during the first sync of 249 heights. Their digests and the snapshot had reached the disk, and their records and duplicates had not. Its next upstream had other variants of 115 of them. Those answered 503.

**Cause.** The snapshot restored the highest records, so the lost heights were below the first retained one before any backfill. H7 then takes their digests for those of served heights.

**Why it is open.** Pruning removes a height from the acknowledged ones, so nothing stored tells it from one that was never synced. Writing a digest only after the sync would let a power loss drop that of a served height more often. Neither change was tried. The answer is never wrong, and any source with that variant ends the 503.

**Test.** `pruned_height_that_was_never_synced_accepts_any_variant`, expected to fail.
