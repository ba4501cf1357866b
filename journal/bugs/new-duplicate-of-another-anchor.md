# A relay served the duplicates of a retired anchor

**Found by** a model that tested [the duplicates](../design/duplicate-records.md) on processes. No release has it.

**Symptom.** A new network certified the same blocks. A relay's operator deleted only the records and the `anchor.json` that the error names, instead of all of `history/`. The relay then served the old certificates of all 50 heights, which the new anchor rejects.

**Cause.** A duplicate with an intact digest was stored without a check of its signatures. Neither file is bound to the anchor.

**Fix.** The signatures are always verified, in one batch per gap. Only a duplicate that differs from the offered certificate costs that.

**Test.** `duplicate_of_another_anchor_is_never_stored`.
