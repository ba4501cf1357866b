# A damaged last commit passed for a torn write

Found by a model reproducing the known safety issues.

## Symptom

After a power loss and one flipped bit in its last commit, a validator started without a block that it had acknowledged,
and voted for a sibling. So it did after a kill, with a second flipped bit in `journal-end`.

## Cause

`journal-end` was never synced, and without it any invalid tail counted as torn.

## Fix

A commit is synced in two files before it returns, and a start restores a damaged one from its copy. Its end position is
written next, so damage to both stops the node. `torn-writes.md` and `journal-copies.md` have the options.

## Test

`never_forgets_a_commit_whose_blocks_are_damaged_after_a_kill`, `restores_a_damaged_commit_after_a_power_loss_during_the_next`
and `reports_a_damaged_last_commit_without_the_end_position`.

## Cost

Two concurrent syncs per commit instead of one. The first fix ran them in sequence: see `bug-new-slow-sync-backlog.md`.
