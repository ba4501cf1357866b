# A crash at a seal lost the record of the next epoch

**Found by** a model testing keys and handoffs.

**Symptom.** After `kill -9` between two writes, a ready member answered 404 for its own epoch, and could not check candidates.

**Cause.** A seal writes the sealed log, and then the next one. A start rewrote that only if it was corrupt, not if it was
missing.

**Fix.** A start writes every replayed log whose file is missing, corrupt or shorter.

**Tests.** `start_writes_the_log_file_that_a_crash_at_the_seal_omitted` fails at af20bb4.
