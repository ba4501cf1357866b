# Repairing scattered records wrote gigabytes

**Found by** a model testing the storage, as a lead. Another reproduced it with the history library.

**Symptom.** Repairing 1,050 scattered corrupt records among 100,000 wrote 2.5 GB.

**Cause.** Each sync rewrote a snapshot with about 4 KiB of copies per gap (H5), and each repair is followed by a sync.

**Fix.** A sync writes only the blocks of its snapshot that have changed. The lists of ranges repeat their last element up to a power of
two, so the copies keep their offsets, and earlier builds read the same sets. With 200 gaps, a repair writes 46 kB instead of 461 kB.

Keeping copies only for the highest gaps was rejected: an insertion elsewhere would need two syncs on the protocol thread, and H5 a
new argument for the two concurrent callers.

**Test.** `filling_scattered_gaps_rewrites_no_copies_of_the_other_gaps`. It repairs from the top, as backfills do; another order saves less.

**Cost.** Each snapshot file's content stays in memory. While gaps exist, a sync no longer overwrites damage to an unchanged block of a
snapshot. A sync still reads and encodes all copies.
