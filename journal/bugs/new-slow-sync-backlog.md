# The fix of bug 7 broke the 2 s on slow disks

**Found by** the model that made that fix, when it measured its cost.

**Symptom.** With 200 ms per sync on all four validators, the p99 rose from 1.2 s to 9.6 s, and to 22 s in a longer run.

**Cause.** Each of a height's three commits waited for two syncs in sequence. The latency grew throughout the run, so finality was
slower than the 500 ms rounds. Which step bounded the throughput was not traced.

**Fix.** A commit waits for two concurrent syncs, of its records and of their copy. A sync of the history does the same.
See `journal-copies.md`.

**Test.** `block_reply_waits_for_two_syncs_and_history_read_for_one`, which expected one for the reply until that had to await the end position.

**Cost.** One thread per validator, one more block written per commit, and a short-lived thread per sync of the history.
