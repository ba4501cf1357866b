# The next binary waits for its own file's sync

- **Found by** a model testing the reload's sync of `upgrade_binary`.
- **Symptom.** On one of exactly `q` prepared members, every `fsync` of `upgrade_binary` waited for one writeback of 30 s, which spanned the switch. Finality stalled for 20.7 s, in 2 of 2 runs.
- **Cause.** Each start syncs that file, so that [a power loss cannot leave it empty](new-upgrade-binary-not-synced.md).
- **Why it stayed.** Only reasoning was done, and no fix was built. Omitting the sync after a switch would bring that bug back for 0.2 and af20bb4, which switch without one, and a node that
  cannot start is worse than a late one. A sync in the background, with the node unready until it ends, was untried.
- **Fix.** A live upgrade now starts from 0.3.0, which syncs the file before it announces a height. So the next binary syncs the recorded file in the background, and
  warns of a failure. Any other `upgrade_binary` is still synced first.
- **Test.** `quorum_certifies_while_a_member_syncs_its_binary_after_the_switch`, which was expected to fail. It also hung the history's sync, and gave the member no block, so it could not have passed.
