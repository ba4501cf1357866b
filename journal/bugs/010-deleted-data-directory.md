# A validator with a deleted data directory stayed ready

Found by a model testing the files that users supply.

## Symptom

After `rm -r data`, the node was ready for the 70 s observed, and answered 200 for a block that a restart then lacked.

## Cause

The journal and the history wrote through open descriptors, and nothing read a secret after the start.

## Fix

After each sync, the journal and the history check that their paths still name the open files, and otherwise stop the
node. Every 20 s, a scrub checks the same, and reads the journal and the secrets from the disk.

Stopping on damage was the first plan. But it discards the only intact copy, which is in memory: the node would lose its
share or its votes. So the store keeps the secrets and the current generation's records in memory, and writes them
again. Erasure removes that copy first, under the same lock.

## Test

`acknowledges_no_commit_to_a_deleted_or_replaced_file`, `sync_fails_after_the_deletion_of_the_record_file`,
`idle_validator_stops_after_its_data_directory_is_moved` and `running_validator_repairs_files_that_nothing_reads`.

## Cost

Four `stat` calls per commit. Every 20 s, one read of the used part of the journal, whose file had at most 1 MiB in a
devnet of 7.
