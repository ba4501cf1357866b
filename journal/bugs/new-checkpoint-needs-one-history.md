# No checkpoint could be made from incomplete histories

**Found by** a model testing the operator's tools, as a lead. Another reproduced it.

**Symptom.** If every surviving history had a gap, `pelagic checkpoint` failed on each, although together they held every height.

**Cause.** It read one directory.

**Fix.** `--data-directory` can be repeated. Each height comes from a history that has a valid record of it, and the checks of signatures
and parents are unchanged.

**Test.** `checkpoint_combines_histories_that_are_complete_only_together`.

**Cost.** None.
