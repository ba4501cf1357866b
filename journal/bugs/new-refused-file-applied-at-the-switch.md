# A refused `node.toml` took effect at the switch

- **Found by** a model that tested the operator's tools of 0.4.0 on processes.
- **Symptom.** A reload was refused because `--check-host` failed. At the switch, the new binary loaded that file and exited; with two of four members, finality stopped.
- **Cause.** [The first repair](040-refused-reload.md) used the settings in effect only if the file did not parse.
- **Fix.** The new binary prefers them to any file, and then reloads, which reports the difference. `--check-host` always reads the file, although it inherits the variable. If the settings in effect fail the check of the host, the file counts: an operator may have changed it to pass that check, and the preceding release cannot be taught to pass that change on.
- **Cost.** An edit of another key no longer applies at the switch, but at the next start, as the reload's warning says.
- **Test.** `next_binary_takes_no_setting_from_a_refused_or_unread_file`.
