# A torn block lost synced heights

Found by a model reproducing the known safety issues.

## Symptom

All hosts lost power while they appended an epoch's first record, and its sector read as zeros. Two heights that all had
served existed nowhere. Their shares were erased, so the chain stopped.

## Cause

An append rewrote a block that held the only copy of synced records. So did backfill, the repair of a record, the
rewrite of up to 8,192 records at each start, and every journal commit.

## Fix

Each history sync also stores a copy of the records that share a 4,096-byte block with a missing height, and a start
restores from it. A repair syncs such copies first. A start rewrites only unsynced records, after copying their blocks.
Each journal commit fills its own blocks. `torn-writes.md` has the options.

## Test

The five `torn_*` tests in `crates/pelagic-history/tests/damage.rs`, and
`keeps_acknowledged_commits_if_a_power_loss_destroys_any_blocks_of_the_next`.

## Cost

Two `fdatasync` calls per history sync instead of one, and data directory version 4. `torn-writes.md` has the numbers.
