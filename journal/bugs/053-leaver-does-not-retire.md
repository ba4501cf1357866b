# A leaver did not retire

**Found by** a model that tested handoffs and retirement (1 and 2), and one that tested dishonest members (3).

| | symptom | cause | fix |
| --- | --- | --- | --- |
| 1 | A running leaver that was partitioned across a whole turnover stayed `active`, with its share, although a seed was connected. | B8 polled a guest only after the guest's own poll, and nobody polls a former member. | An isolated node polls the 16 guests that connected last, at each heartbeat. |
| 2 | A member that had been restored as the runbook said stayed `joining` after it left. | `keygen --reuse-keys` was the only way to recreate `node.toml` and `chain-token`. It signed an identity for 1,024 epochs, even one that no roster could admit. | An identity for no chain is valid only in epoch 0. The runbook uses `--config-only`, which signs none. |
| 3 | After one request for a registration, a leaver that jumped kept a decryption key for another epoch. | The key was for the position of the Activate. Only that decision ruled it out, and the jump skipped it. | A final height of a later epoch makes every unnamed key of the earlier logs obsolete. |

Storing no initial key for an identity without a chain was rejected: the genesis file of a new chain can list it.

**Tests.** In the simulator's `safety/retirement.rs`: `isolated_leaver_learns_the_current_committee_from_a_seed` and
`leaver_erases_the_key_for_a_position_that_a_jump_has_skipped`. In `processes/readiness.rs`:
`recreating_the_configuration_leaves_no_identity_that_delays_a_retirement`.

**Cost.** An isolated node sends up to 16 more polls per second.
