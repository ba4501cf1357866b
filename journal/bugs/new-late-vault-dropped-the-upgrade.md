# A vault that started late dropped a scheduled upgrade

**Found by** a model that tested [the vault's check](128-doubtful-erasures.md) on processes. No release has it.

**Symptom.** A node of 0.4.0 restarted, and its vault returned 3 s later. The node ran with `config_refused`, and stayed on 0.4.0 when its committee switched.

**Cause.** A node runs the new binary's `--check-host` at each start too, not only at a reload. The check failed on the vault, and the start then succeeded. Without the check, that start had exited, and its supervisor repeated it.

**Fix.** The check calls the vault only while a node has locked the data directory. A start needs the vault anyway.

**Test.** `host_check_of_a_starting_node_needs_no_vault`.
