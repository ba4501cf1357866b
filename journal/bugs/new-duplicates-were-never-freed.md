# A validator without clients never freed its duplicates

**Found by** a model that tested [the duplicates](../design/duplicate-records.md) on processes. No release has it.

**Symptom.** With epochs of 1,000 heights, each of four validators had all 20,501 duplicates instead of at most 8,192. The history grew by over twice its documented rate.
By reading: an epoch of any length kept all its duplicates too, although its segments are sealed meanwhile.

**Cause.** Only a reader's sync freed them. A validator's own syncs must not wait for that, and a client causes one only for a height that those have not covered.

**Fix.** The background pass that fills the file also frees it. It keeps two segments, which are two epochs unless an epoch exceeds 262,144 heights.

**Tests.** `old_duplicates_are_freed_without_any_reader`, `long_epoch_keeps_the_duplicates_of_two_segments`.
