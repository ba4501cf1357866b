# A recreated `node.toml` revealed a hidden validator

- **Found by** two models that tested the runbook of 0.4.0, one by reading and one on processes.
- **Symptom.** After `keygen --reuse-keys --config-only`, a hidden validator dialed every peer from its own address.
- **Cause.** The command writes the defaults, the runbook called the file's backup optional, and nothing else recorded the setting.
- **Fix.** A start with `sentries` creates `data/hidden`, and a start without them refuses that file. `keygen` names the settings to restore, and the runbook has the file backed up.
- **Cost.** To stop hiding, the operator deletes that file. It does not help if the data directory is lost too, or is a custom one, whose path was in the lost file.
- **Test.** `hidden_validator_does_not_start_with_a_recreated_configuration`.
