# A backup that was restored in place gave no warning

Found by a model testing the operator's tools.

## Symptom

After `cp -a backup/. data`, the node did not warn that the backup holds a share.

## Cause

`origin-v1.json` described its own inode and birth time, and never changed. Overwriting it in place preserves both.

## Fix

The file is replaced by a new one at each start, every 20 s, and at a clean stop. A backup from before the last
replacement then describes another file. The change time would also reveal a newer one, but a `chown` of the directory
would cause a false warning.

## Test

`backups_can_skip_the_data_directory_and_a_restored_one_causes_a_warning`.

## Cost

One small unsynced file every 20 s.
