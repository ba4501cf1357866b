# The recovery procedure left the old shares of a linked or custom data directory

- **Found by** a model reading the procedure.
- **Symptom.** Step 7 succeeded, and erased no share.
- **Cause.** Its `find` followed no symbolic link, and searched only the default directory.
- **Fix.** Step 3 renames `secrets/` on its own volume. Step 7 erases that name, also behind links and in `$data_directory`.
- **Rejected.** Only following links: if the new network reuses the volume, the old link leads to its live shares.
- **Test.** `documented_commands_erase_only_the_old_shares_of_any_data_directory`.
- **Cost.** An operator who abandons the recovery after step 3 renames one more directory back.
