# The simulator counted an unstarted snapshot as a sync of the history

**Found by** seed 2100583 of `disk-losses` at 3b399a55, with the model's curve: "height 39 is lost after a crash".

**Cause.** The simulator decides whether an interrupted journal write took effect by comparing the recovered records. This write was a snapshot equal to the old journal,
and the crash came before its first system call. The simulator took it as complete, and so counted the history as synced. The product had acknowledged nothing.

**Fix.** An unchanged journal counts as a write without effect.

**Test.** `interrupted_snapshot_that_equals_the_journal_does_not_count_as_a_sync_of_the_history`.
