# Copies from before a downgrade overrode the journal

**Found by** a model testing the operator's tools, as a lead. Another reproduced it with the journal's files, and found the second case.

**Symptom.** After a downgrade to fb28473, a journal that was recreated there, and an upgrade, the start reported a corrupt journal, or
resumed an old snapshot. It also resumed the snapshot of a replacement that a crash had torn just before a downgrade, and so forgot
the votes since.

**Cause.** That build neither reads nor deletes `journal-copy-*`, and a start trusted the highest generation in any file.

**Fix.** A start ignores the position and the copy of another journal, whose random generation is far from that of the files. It also
ignores a replacement's copy if an append follows the position that preceded it. No acknowledged commit meets either condition: its copy
is synced together with that position.

**Tests.** `ignores_the_copies_of_a_journal_that_an_earlier_build_has_recreated` and
`ignores_the_copy_of_a_torn_replacement_that_an_earlier_build_has_dropped`.

**Cost.** None.
