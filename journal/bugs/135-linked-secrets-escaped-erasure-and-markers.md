# 135: A linked or mounted `secrets/` escaped the erasure and the backup markers

- **Found by** a model that tested the runbook of 0.4.0 on processes.
- **Symptom.** The disaster recovery exited with 0 and erased no share. `tar --exclude-caches` archived the share.
- **Cause.** Step 3 renamed the link, or failed on the mount, and step 7 did not follow it. The markers were only in `data_directory`.
- **Fix.** Step 3 moves the files into a subdirectory of `secrets/`, which stays on their file system, and step 7 fails if that is missing. Step 3 also handles a mounted `/var/lib/pelagic`. A `secrets/` that is a link or a mount point gets the markers too.
- **Rejected.** `decommission --force` in step 7: it would erase the new network's shares if that reuses the volume.
- **Cost.** None. Linux before 5.8 does not report a mount point.
- **Tests.** `documented_commands_erase_only_the_old_shares_of_any_data_directory` and `..._of_a_mount`, `backups_can_skip_the_target_of_linked_secrets`.
