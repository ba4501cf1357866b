# A validator on tmpfs signed and was ready

Found by a model reproducing the known safety issues.

## Symptom

Two of four members had `data/` on tmpfs, and answered `/readyz` with 200. After both lost it, as at a reboot, the group
key was gone.

## Cause

Volatile storage was only a problem in the status, and one that did not affect readiness. The receipts of such a node
claim a durability that it lacks.

## Fix

A validator refuses to start if its data directory, or one of its subdirectories, is on tmpfs, ramfs or overlayfs. The
check precedes the import of the initial key, which a refusal would otherwise move onto that storage. A disposable
network opts in with `allow_volatile_storage` or `PELAGIC_ALLOW_VOLATILE_STORAGE=1`.

## Test

`validator_refuses_a_data_directory_on_tmpfs_unless_it_is_allowed`.

## Cost

A validator that runs in a container without a volume must move its directory before it upgrades.
