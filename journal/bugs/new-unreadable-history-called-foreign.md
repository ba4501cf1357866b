# An unreadable history was reported as another chain's

**Found by** a model testing the storage, as a lead. Another reproduced it with emulated read errors.

**Symptom.** While `history/anchor.json` and the records gave `EIO`, a start failed with "the history is of another chain, or corrupt".
That invites the deletion of an intact history.

**Cause.** An unreadable anchor was read as empty, and no record could confirm the expected one.

**Fix.** The start then fails with the read error. Records that confirm the anchor still repair the file.

**Test.** `unreadable_anchor_and_records_are_no_other_chain`.

**Cost.** None.
