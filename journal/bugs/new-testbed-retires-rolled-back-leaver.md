# The testbed retired a leaver whose disk it had just rolled back

- **Found by** one CI run, in which `rolled_back_disks` failed P2: a leaver's disk had a superseded share.
- **Cause.** The testbed. The leaver's log shows that it erased that share at 44.58 s, and it answered a poll with `retired`. At 45.24 s a fault killed it and restored the snapshot.
  At 45.94 s the supervisor acted on the earlier poll, so it never started the node again.
- **Fix.** The supervisor ignores a poll unless the polled process is still running. The scenario and the check of P2 are unchanged.
- **Test.** With each `retired` answer delayed by 2.5 s in a patched build, a longer rollback failed the same way in 3 of 3 runs, and passed in 3 of 3 with the fix.
  `poll_retires_only_the_process_that_answered_it` forces that order, and fails if a restart does not void the poll.
- **Cost.** None.
