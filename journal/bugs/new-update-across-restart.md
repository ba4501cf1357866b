# An update from before a restart could move the head back

- **Found by** the author of [the wait for a lost update](new-update-after-broken-connection.md), as its open case.
- **Symptom.** `follow` was killed while an HTTP proxy held an update. Its successor set another head, and EthereumJS then applied the old one.
- **Cause.** Only the process that had sent an update knew that it had no answer.
- **Fix.** Each update is synced to a file in `--state-directory` before it is sent, and removed with its answer. A new process waits for a stored one as for its own.
  A stop signal first finishes the update in progress. A stored update gets no copy: a new process may have no certificate yet, and would repeat [an old bug](new-stale-copy-of-lost-update.md).
- **The wait.** With only that, a crash could stop the head for 2 minutes. So an update's token starts at an age of 45 s, and the wait ends once the node refuses that token twice and accepts a new one in between.
  An earlier `iat` had been rejected because it uses up the tolerance for clocks. It does not if a refused update is repeated with a new token, which the process then always uses.
- **Cost.** One sync per update: with its removal, a median of 3 to 7 ms and at most 55 ms, in three runs of 500 on a shared disk. A crash during an update without a visible effect stops the head for 15 s, as does a broken connection, which took 2 minutes. A node that never refuses a token needs 75 s.
- **Tests.** `engine-restart.test.ts`, with processes. `finalizer.test.ts`: "... of an earlier process", "continues 15 s after ...", "... whose clock is 50 s ahead".

## Without a file

If the restart erases the directory, or it is unusable, the bug remains, and has an expected failure. The node cannot list the requests on their way to it, and an update has no precondition. So a process without state
sees the same after such a crash as at a first start, and could only wait at every start. By reasoning, that is 15 s on a node that checks tokens, and 2 minutes if the predecessor's token was new. It was not built, since each
first start and each upgrade would stop the chain node for that long.
