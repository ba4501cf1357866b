# A data directory's own entry was not synced

Found by a model testing the storage, and for relays by a model testing the cluster under faults.

## Symptom

Four validators were killed between the `mkdir` of their data directory and the sync of its parent. They restarted and
finalized 50 heights. An emulated power loss then dropped all four directories, with the group key. A relay that created
its directory lost it without any kill.

## Cause

`create_directory` returned without a sync if the directory existed. The history created two levels and synced one.
`keygen` never synced the directory of the keys, and a validator did not sync the renames that a killed process had left
in `data/` itself.

## Fix

`sync_ancestors` syncs every directory on the way to a path, also through symbolic links, at every start. Only the
parent would not do: an operator's `mkdir -p` syncs no level. An ancestor that the user may only traverse cannot be
opened, so the whole file system is synced then. The start also syncs `data/` itself.

## Test

`syncs_every_ancestor_of_a_directory_that_a_killed_process_created` and
`syncs_the_entry_of_each_directory_that_it_creates`.

## Cost

One `fsync` per path component at each start, for the data directory and again for the history.
