# A failed sync of an operator's file was only a warning

- **Found by** a model testing [the sync of `upgrade_binary`](new-upgrade-binary-not-synced.md).
- **Symptom.** After EIO from that sync, the node announced the height and switched, in 2 of 2 runs.
- **Cause.** Every error was tolerated, for the sake of file systems without `fsync` and of directories that the node may not read.
- **Fix.** Any other failed `fsync` refuses the reload, or stops the start.
- **Test.** `reload_is_refused_if_the_sync_of_the_binary_fails`, which failed without the fix. No test covers the start.
- **Cost.** None. The kernel may report a failed write only once, so install such a file again before the next reload.
