# A resumed host did not wait for a node that was still starting

- **Found by** one run of `provisioned_hosts_simulate_one_chain_through_handoffs_a_restart_and_a_disk_loss` on a saturated disk: `pelagic host` ended with "Address already in use".
- **Cause.** A node of a killed supervisor raises `SIGTERM`, but completes its start first. The log shows the signal at 54.49 s and the end of the start at 59.64 s. The next supervisor waited only 3 s.
  It also could not see a node that had not yet locked its data directory, and started a second process beside it.
- **Fix.** A child inherits a lock on its log file, which it so holds from its creation to its end. `host` and `devnet` wait up to 30 s for those locks and the data directories', and then 3 s for the ports.
- **Rejected.** A longer timeout alone misses the node without a lock, and delays the error for another program's port. `SIGKILL` in place of `SIGTERM` skips the clean stop.
- **Tests.** `resumed_devnet_waits_for_starting_nodes_that_listen` failed with the same error without the fix, and `resumed_devnet_waits_for_starting_nodes_that_have_not_locked_their_data_directories` with two processes of one validator.
- **Cost.** A data directory that stays in use is reported after 30 s instead of 3 s.
