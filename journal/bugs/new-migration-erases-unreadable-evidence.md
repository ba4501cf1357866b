# A read error during a migration lost evidence and transcripts

**Found by** a tester's reading of [the fix for unreadable blocks](new-unreadable-block-fails-migration.md). The fault `BAD_SECTOR` reproduced it on processes. No release has it.

**Symptom.** `migrate` sent zeros for an unreadable block of a `transcript-`, `archive-`, `offense-` or `conflict-` blob, logged that the validator repairs it, and erased the original. The error may have been transient.

**Cause.** All of `blobs/` counted as replaceable, but nothing fetches those.

**Fix.** Only committees, entries, control logs and sharings do. Every other blob is read before the fence, and its error changes nothing. A list of the four irreplaceable kinds would have lost the next kind that is added.

**Cost.** The other blobs are read once more. One that stays unreadable must be moved out of the directory by hand. `digests-v1.bin`, `originals-v1.bin` and the files of variants still arrive with zeros like the rest of `history/`, although no peer has them; they only keep a height's variant.

**Test.** `migration_carries_on_without_unreadable_public_blocks_and_fences_nothing_for_other_ones`. Without the fix, the migration with an unreadable transcript succeeds.
