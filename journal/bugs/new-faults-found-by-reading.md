# Three faults of hosts that were found by reading

| fault | fix | test |
| --- | --- | --- |
| A read-only `initial-key.json` was imported again after the loss of the data directory and the list of erased secrets, and implied its old floor (M4). | The node refuses a key that it cannot erase, as 0.3.0 did. Importing it without a floor would have needed another kind of secret, for a layout that never worked. | `validator_refuses_an_initial_key_that_it_cannot_erase` |
| `pelagic-tpm2-keys` locked its own file, which any user can open. | It locks the TPM's device, or `--lock-file`. | `program_waits_only_for_the_lock_of_its_lock_file` |
| 0.3.0 switches to a binary that then refuses the host. | None is possible: 0.3.0 runs only `--version`, without its configuration. Starting anyway would write new shares to storage that cannot erase them. `pelagic node --check-host` tells the operator beforehand. | `host_check_reports_what_a_start_would_refuse`; the expected failure `validator_keeps_running_if_the_next_binary_would_refuse_its_host` |

The first two tests failed without their fixes.
