# A snapshot's sequence could overflow

**Found by** the fuzz target `snapshot`. It needs a `synced-N.bin` with a valid checksum and the sequence `u64::MAX`, which no damage produces in practice.

**Symptom.** A build with overflow checks panicked at the start. A release build would wrap to 0, by reading, and so take that file for newer than its later ones.

**Cause.** The decoder accepted any sequence, and each start adds one.

**Fix.** A sequence above 2^63 counts as corrupt.

**Test.** `snapshot_whose_sequence_would_overflow_counts_as_corrupt`, which panics without the fix.
