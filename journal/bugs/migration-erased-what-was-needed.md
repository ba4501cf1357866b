# Three ways in which a move or a decommissioning lost data

A model that had not written `pelagic migrate` read it for the failures of a real move. The faults were found by reading. Each test is in `relocation.rs`, and fails without its fix.

| fault | cause | fix | test |
| --- | --- | --- | --- |
| After a hung connection, the advice erased the only whole copy | The first receiver still held the lock. The second reported that as "already has data", and advised `decommission --force` on the old host | The advice is gone. The fence and the copy hold a random `transfer_id`, so a repeated command proves by itself that only the confirmation was lost | `hung_receiver_is_not_taken_for_a_complete_copy` |
| A move lost the live share | `decommission` put the secrets of a directory that was being moved on the host's list of erased ones. After a move to that host, the start erased them | It lists them only if no move has fenced the directory | `share_survives_a_move_to_a_host_that_has_decommissioned_an_earlier_copy` |
| Both commands deleted the operator's other files | They erased everything below `data_directory`, and a node accepts one that it shares | They refuse an unknown entry, before they change anything | `nothing_is_erased_beside_foreign_files_or_for_a_host_with_another_identity` |

Skipping unknown entries instead would silently leave behind a file that a later release adds. A foreign file inside `history/` or another subdirectory is still erased.

Smaller faults, fixed with these:

- Two commands could run at once, and the second would send the emptied directory. Each now locks the configuration file.
- The old host was stopped before anything had compared the genesis, the identity or the free space.
- A login banner without a final newline made both sides wait for ever, and one that was not UTF-8 ended the command.
- `decommission` believed any process that answered at `client_listen`. It now also requires the directory to be in use. No test covers this.
- Root could create the new directory, which the validator's user then could not open.
