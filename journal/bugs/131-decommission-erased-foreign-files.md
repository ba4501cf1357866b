# 131: `decommission` erased the operator's other files

- **Found by** a model that tested the ceremonies of 0.4.0 on processes.
- **Symptom.** With `data/history` linked to a shared volume, the command deleted every file there, and those behind a link in it. `journalctl.log` passed for a journal.
- **Cause.** Names were checked only at depth 1, and by prefix. Links were followed at every depth.
- **Fix.** `data_files.rs` matches each whole relative path against the names that any release creates, and follows only links at depth 1. Anything else is a refusal, before any change.
- **Cost.** A new kind of file must be added to that pattern, or both commands refuse the directory.
- **Tests.** `foreign_entry_at_any_depth_prevents_every_erasure`, `link_inside_a_subdirectory_is_not_followed`, `directory_of_every_release_can_be_decommissioned_and_only_a_converted_one_can_move`.
