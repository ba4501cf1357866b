# Review of the fixes of the operator's tools

A model that had written none of them read the fixes of bugs 128 to 132, 135, 136 and J12, and tested them on processes. This is no audit.

## Finds

| find | state |
| --- | --- |
| The switch erased a live share that 0.4.0 had listed, which the fix of 128 had left open | [Fixed](../bugs/128-listed-live-share-was-erased-at-the-switch.md) |
| A node that awaited its vault at a switch failed `/healthz` | [Fixed](../bugs/new-liveness-probe-ended-the-wait-for-the-vault.md) |
| `--check-host` missed `secrets/` and `--credentials-directory` | [Fixed](../bugs/new-host-check-missed-secret-files.md) |
| A vault that has lost its keys and fails **at the switch from 0.4.0** loses each share in it; four of four lost the group key | Open. That release has bug 130, and its `exec` discards the only copy before this one runs. A call of the vault in `--check-host` would cover only a failure before the reload, and was not built |

## What held

| trial | result |
| --- | --- |
| Power losses of ext4 loop devices during `migrate`: 305 of both hosts, 200 of one; 476 interrupted it | Each repetition succeeded with equal files. Never two usable hosts, and no share on a raw disk after its erasure |
| 95 power losses during `decommission`, `export`, `import` and `checkpoint` | No failure |
| Devnets of 0.1, 0.2, 0.3.0, 0.4.0 and this release, with churn, resumed by this release; each directory moved there and back | 68 moves, and each chain continued. Six leavers that this release had never opened were refused, as documented |
| Each kind of file name that those devnets and `tests/stored-data` had, and each writer in the source | `decommission` accepts all |
| A vault that keeps its keys, and fails for 15 s across the switch from 0.4.0 | The nodes exit with 1 until it works, and lose nothing |
| An emptied vault that hangs for 60 s in a handoff | The nodes sign, report `vault_failing`, and pass `/healthz` |
| 25 members shrink to 22, and 7 are then killed or paused | The three leavers were decommissioned, one after a restart and one after a move. `can_delete_data` was false in 2 of 240 samples, so a command without `--wait` can need a repetition |
| A genesis with the keys and `first-start.json` of 0.4.0, and one late founder | It gets its share |
| `scripts/check-kubernetes` | Passes |

Not run: `deploy/test` under QEMU, `scripts/check-sentries`, a whole disaster recovery, real ssh, and more than 25 members.

## Changed tests and scripts

| change | verdict |
| --- | --- |
| `find_sender` in `relocation_search.rs` skips a stale sender | As strict. It only selects the next action, and `abandon_move` had that filter. The invariants still run on every host |
| `vault_that_is_cleared_during_a_write_costs_no_share` writes through `retry_on_vault_failure` | As strict: the node writes that way, and the assertion is the same |
| `validator_refuses_secrets_that_other_users_can_read` | Stricter, by two cases |
| The test of the own group, and `deploy/test/pod.py`, set `KUBERNETES_SERVICE_HOST` | As strict: every pod has it, and the case without it is now a refusal |
| `disaster_recovery.rs` and `deploy/test/main.py` | Stricter, by three layouts. The directory of old secrets must now be gone, and not only empty |
| The script for a share in a free block aims at the `.tmp` file | As strict: the share's data is now synced under that name. The random power losses search the raw disk without that aim |
| The script `migrate-refuses-wrapped-file-without-key` still fails | Its report accepts an error that names the file, which the command now gives |
| The script of random power losses, in this review | It now permits `format.json` in a moved directory, which stays on purpose. The other checks are the same |

## Documents

Two statements are weaker than in 0.4.0. `decommission` leaves the wrapping keys: that is a cost of the fix of 128, and the command prints it. `node.toml` needs a backup: `keygen --config-only` never could restore `data_directory`, and the leak of a hidden validator's address was fixed in code, unless `data/` is lost too. Both belong among the known issues.
