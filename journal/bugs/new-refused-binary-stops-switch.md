# A binary that a reload had refused stopped the node at the switch

- **Found by** a model testing the refusal of failed syncs, which had caused it.
- **Symptom.** A prepared node reloaded with another `upgrade_binary`, whose `fsync` kept failing. It refused that file, switched to the accepted binary, and exited with 1, in 2 of 2 runs. With exactly `q` prepared members, finality stopped.
- **Cause.** The start synced `upgrade_binary` with the operator's other files, outside the rule that an unusable one stops no node after a switch.
- **Fix.** `Upgrade::load` syncs the binary, so a failed sync makes it unusable like any other defect. Syncing it only for a pending upgrade was rejected: 0.2 and af20bb4 switch without a sync, so their successor must make one.
- **Test.** `next_binary_runs_although_the_sync_of_a_refused_binary_fails`, which failed without the fix.
