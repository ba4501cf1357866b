# A hung sync of the history raised no problem

**Found by** a model testing the clients and the status page.

**Symptom.** With only the history's `fsync` blocked, a validator stayed ready for 24 s while it served no new height.

**Cause.** A reader syncs the history before it serves a height. Only journal writes and storage jobs had a timeout.

**Fix.** The history records when each sync started. After 15 s, the node reports `disk_stalled`.

**Test.** `hung_sync_of_the_history_is_a_stalled_disk`.

**Cost.** None.
