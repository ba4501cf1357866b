# 132: `migrate` left no usable host, or two

Found by a model that tested the runbook of 0.4.0 on processes. The [design](../design/erasing-commands.md) has the options.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A corrupt copy was confirmed, and the intact one erased | tar checks only its headers | The last entry has a digest of all files. The receiver reads its copy back from the disk. Both sides verify the secrets' checksums, the sender before it stops the node | `relocation_search.rs` |
| A repeat to a second target left two signers | The fence did not name its receiver | The receiver chooses the `transfer_id`, and keeps it in its own fence | the same |
| The list of erased secrets stayed behind | Only the directory was sent | The last entry has the list, which the receiver merges | the same |
| 0.3.0 ran on the emptied directory | It ignores the fence | An unconverted directory is refused, and a moved one keeps `format.json` | `directory_of_every_release_can_be_decommissioned_and_only_a_converted_one_can_move` |
| A repeat failed after a full disk | `probe.tmp` counted as data | No temporary file does | `move_ignores_a_leftover_probe_and_leaves_a_format_that_stops_earlier_releases` |
| "Moved" was printed for a host that was never contacted | One message served both cases | Each has its own | the same |

**Cost.** Each side reads the data once more while the validator is down. A sender refuses a receiver of 0.4.0; a receiver accepts a sender of 0.4.0, and verifies only its secrets.
