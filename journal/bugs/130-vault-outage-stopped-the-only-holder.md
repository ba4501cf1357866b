# 130: A vault's outage stopped the only holder of a share

- **Found by** two models that tested the ceremonies and the runbook of 0.4.0 on processes.
- **Symptom.** After a vault had lost its keys, the node stayed ready, with its share only in memory. It exited at its next write of a secret. Two members with one vault lost the group key.
- **Cause.** Only the periodic repair knew that the node must not stop, and it only logged.
- **Fix.** A write or erasure repeats for as long as the vault fails, and first wraps the secrets in use again. The node is unready meanwhile, and after a failed periodic check, with the problem `vault_failing`. Before any exit it wraps its secrets again, and only a stop signal's timeout ends that wait; so a scheduled upgrade cannot lose them either. The second attempt inside `create_key`, a special case of the retry, is gone.
- **Also found,** by reading: the check compared only ids. A vault that was empty for a while and then returned to its earlier keys left every file undecryptable, unnoticed. The check now reads each key.
- **Rejected.** Skipping the write and going on: the protocol takes a completed write as durable (S5). Writing in plain: it defeats the option.
- **Cost.** A waiting write blocks the storage thread, so that node follows no log entry until the vault works; before, it exited. One more call per key every 20 s. A stop takes 10 s while the vault fails.
- **Tests.** `members_outlast_a_vault_that_fails_during_a_handoff_and_returns_empty`, `stopping_member_refills_a_vault_that_has_just_lost_its_keys`, `vault_that_returns_to_its_earlier_keys_costs_no_share`.
