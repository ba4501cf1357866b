# A damaged last commit passed for a torn write

Found by a model reproducing the known safety issues.

## Symptom

After a power loss and one flipped bit in its last commit, a validator started without a block that it had acknowledged,
and voted for a sibling. So it did after a kill, with a second flipped bit in `journal-end`.

## Cause

`journal-end` was never synced, and without it any invalid tail counted as torn.

## Fix

A commit syncs its records, and then `journal-end`, before it returns. It also writes a terminator block after itself.
Only one of the two files is ever being written, so if `journal-end` is invalid, the journal must end in a terminator.
Otherwise the node stops. `torn-writes.md` has the options.

## Test

`syncs_the_end_position_with_each_commit` and `reports_a_damaged_last_commit_without_the_end_position`.

## Cost

Twice the syncs per commit, which halves the slowest disk on which rounds take under 2 s. A torn commit together with a
lost `journal-end` now stops the node, since it cannot be told from damage.
