# Where overwriting erases a secret

## Problem

Bug 110: on Btrfs the node started without a word, and an erased share stayed in the volume.

## Measurement

On a new loop device under Linux 7.3: write and sync a file of 36 bytes, overwrite its block, sync, delete it, unmount, and count
the copies in the image.

| File system | Copies |
| --- | --- |
| ext4; ext4 with `fast_commit`; XFS | 0 |
| ext4 with `data=journal`; with `inline_data` | 1 each |
| XFS, with a reflink that is deleted before the erasure, or shredded after it | 0 |
| XFS, with a reflink that is only deleted afterwards | 1, as for any copy |
| Btrfs, also with `chattr +C` | 6 |
| Btrfs with `chattr +C` and a file of 4,096 bytes; the same after a balance | 1; 2 |

`chattr +j` was not permitted on the test machine, so its check has never run. ZFS, bcachefs, F2FS and NILFS were not available.

## Decision

- The first idea was to make Btrfs work with `chattr +C` and padding. The last row refutes it.
- A list of refused types would miss NFS, Ceph and FUSE, whose servers may copy on write. So only ext4 and XFS are accepted.
- Reflinks need no check: the node's own block is overwritten once it is unshared, and the other file is a backup.
- Only `secrets/` is checked, so the history may be anywhere. [Wrapped secrets](wrapping-keys.md) need no check.

`allow_volatile_storage` skips the check, because a devnet must start on any laptop. The name is from 0.3.0.

## Read-only keys

Bug 113: with a read-only identity directory, each erasure only warned that it was not recorded.

| Option | Verdict |
| --- | --- |
| Refuse to start | Rules out Kubernetes Secrets (bug 122) |
| Keep the record in `data/` | It is rolled back with the share |
| A new configuration key | Unsafe until it is set |
| Beside `data_directory`, if the identity's directory is read-only or volatile | Chosen. Both locations are always read, so a change of mounts forgets nothing |

An erasure now fails unless it is recorded. A read-only key file cannot be consumed by erasing it, so the record also lists each
file that was imported.

`fsGroup` adds group access at every mount, so a refusal stopped each restart. The node now removes access by its own groups. A
refusal never undid a leak either; it only told the operator, which the warning does.
