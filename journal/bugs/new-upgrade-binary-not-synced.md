# A power loss after a scheduled switch left an empty `upgrade_binary`

- **Found by** a model testing the Debian package under systemd, on ext4 in an emulated machine.
- **Symptom.** The switch and a power loss followed within 30 s of the binary's installation. The file then had 0 bytes, and every start failed, in 2 of 2 runs.
- **Cause.** The node synced the record of the switch, but not the binary that it names. [The earlier fix](new-operator-files-not-synced.md) missed that file, and reloads.
- **Fix.** `upgrade_binary` is one of the files that a start syncs. A reload syncs them all again, before the node announces a height.
- **Test.** `binary_and_configuration_are_durable_before_an_upgrade_is_announced`, which failed without the sync of a reload. The finder's script passed 2 of 2 runs.
- **Cost.** About eight syncs per reload, and two more per start. If `upgrade_binary` is a script, the node cannot know which files it runs.
