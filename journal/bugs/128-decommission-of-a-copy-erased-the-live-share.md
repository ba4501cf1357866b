# 128: Decommissioning a copy erased the live share

- **Found by** a model that tested the runbook of 0.4.0 on processes.
- **Symptom.** After `decommission --force` on a stale copy of `data/`, the member stayed ready, and erased its share at its next start. Two of four members lost the group key that way. A move to a host that had erased an earlier copy lost the share too.
- **Cause.** The command erased through the node's own path, which adds each secret to the list beside `identity_file` and destroys its wrapping key. Both belong to the validator, and not to one directory.
- **Fix.** The command only overwrites and deletes files ([design](../design/erasing-commands.md)). So a corrupt secret or a missing `format.json` no longer stops `--force`. The same mistake had two more forms, found by reading: `cp -a` copies a linked `secrets/` as a link, and `cp -l` shares the files. A linked subdirectory now names the data directory that last used it, and a file with a second name is only unlinked. A receiver refuses a secret that only its own list has, as 0.4.0 may have left it.
- **Cost.** The operator destroys a decommissioned validator's wrapping keys; the command says so. A list that 0.4.0 has already written is [corrected at the switch](128-listed-live-share-was-erased-at-the-switch.md).
- **Tests.** `decommissioning_of_a_stale_or_corrupt_copy_costs_no_share`, `move_fails_while_only_the_new_host_lists_the_share_as_erased`, `copy_that_shares_its_secrets_through_a_link_costs_no_share`, and `relocation_search.rs`.
