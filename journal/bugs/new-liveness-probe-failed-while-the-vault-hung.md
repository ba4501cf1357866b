# A node whose vault hung at a switch asked for a restart

- **Found by** a model testing [the preceding fix](new-liveness-probe-ended-the-wait-for-the-vault.md) on processes.
- **Symptom.** The vault lost its keys and hung at a switch. `/healthz` answered 503 for 30 s, while the share was only in memory. The shipped Kubernetes probe tolerates that, but a stricter one does not, and a slow vault prolongs it.
- **Cause.** The vault counted as failing only after three calls had each timed out.
- **Fix.** With wrapped secrets, `/healthz` passes from the start of a stopping node's wait for its vault.
- **Cost.** No probe restarts such a node if its disk hangs in that wait.
- **Test.** `member_whose_vault_hangs_at_a_switch_asks_for_no_restart`.
