# A node that awaited its vault asked for a restart

- **Found by** a model that tested the fix of [bug 130](130-vault-outage-stopped-the-only-holder.md) on processes.
- **Symptom.** A shared vault lost its keys and failed at an upgrade's switch. Each node waited, with its share only in memory, but `/healthz` answered 503 in 12 of 12 probes, and the status had no problem. The liveness probe of the Kubernetes manifest, or an operator who follows the table of routes, would then end every process, and lose the group key.
- **Cause.** The wait follows the end of the protocol thread, which supplies both answers. An error that stops the node has the same wait.
- **Fix.** `/healthz` passes while the vault fails, and the status then has `vault_failing` without that thread too.
- **Cost.** A node whose protocol thread hangs while its vault fails is not restarted until the vault works.
- **Test.** `member_that_awaits_its_vault_at_a_switch_asks_for_no_restart`.
