# The adapter overwrote a rolled-back roster that the operator had submitted again

- **Found by** a model testing [the fix for rollbacks](new-adapter-accepts-rolled-back-roster.md), of which it was a regression.
- **Symptom.** After a rollback to correction A, the operator submitted A and got 200. The adapter replaced it with the withdrawn B, in 2 of 2 runs.
- **Cause.** The validator does not rewrite an equal roster, so its `ETag` still showed a rollback.
- **Fix.** Every accepted submission raises the tag.
- **Test.** The last assertion of `roster_etag_rises_despite_the_clock_and_if_match_replaces_only_that_revision`.
- **Cost.** One unsynced change of the modification time per repeated roster.
