# The error for a missing journal file named no remedy

**Found by** a model that read the storage fixes.

**Symptom.** Without `journal-0` or `journal-1`, every start failed with "No such file or directory".

**Cause.** Only corruption had the message with the files to move. The node must stop, because the missing file may hold its votes.

**Fix.** A missing file gets the same message.

**Test.** `reports_a_truncated_missing_or_blank_file`.

**Cost.** None.
