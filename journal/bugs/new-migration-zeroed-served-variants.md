# A migration zeroed the record of served variants, and filled holes

**Found by** the author of [the previous fix](new-migration-erases-unreadable-evidence.md), as its cost. No release has it.

**Symptom.** An unreadable block of `digests-v1.bin`, `originals-v1.bin` or a file of variants arrived as zeros, and the original was erased. The error may have been transient, and an `immutable` URL could then change.
A damaged sparse file arrived at its apparent size, which the check of the free space had not counted.

**Cause.** All of `history/` counted as replaceable. `tar` finds holes only in a file that it reads itself.

**Fix.** Those three are read before the fence, and an error changes nothing. A damaged file is sent as a GNU sparse entry of its readable blocks that are not all zeros. Skipping zeros on the receiver would have been shorter, but would still send them.

**Cost.** They are read once more. One that stays unreadable must be moved away by hand, which loses more than its one block; a running validator rewrites an unreadable block of digests within a day.

**Test.** `migration_carries_on_without_unreadable_public_blocks_and_fences_nothing_for_other_ones`, with the three names and a file of 40 extents in 64 MiB.

## Old logs, and the history's anchor

**Found by** a model testing upgrades, on processes. Logs, entries and committees of ended epochs are not backfilled, so the oldest member can have the only copy, which `migrate` zeroed.
And with zeros for both `history/anchor.json` and the last records, the new host did not start.

**Fix.** No blob counts as replaceable, nor does that anchor. Deciding by a blob's epoch would need the control log, and a blob with a zeroed block is lost as a whole anyway. The same test has these names, and moves the sharing away as the error advises.
