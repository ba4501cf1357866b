# A start did not sync the intermediate links to its files

- **Found by** a model that traced a start's system calls. No power loss was shown to drop such a link.
- **Symptom.** If `upgrade_binary` or another needed file was reached through a linked directory or a chain of links, the directories of those links were not synced.
- **Cause.** The node synced only the directories of the configured path and of its final target.
- **Fix.** It syncs the directory of every link that the path's resolution follows.
- **Test.** `each_link_on_the_path_of_a_needed_file_is_durable`, which failed without the fix.
- **Cost.** One sync per such directory, at a start or reload.
