# A failed `stat` passed for a missing file

**Found by** a model that looked for the mistake of `bug-new-roster-replaced-during-read-error.md` elsewhere, by reading.

**Symptom.** If `stat` failed for `format.json` and one journal file, as at a bad sector of the inode table, a start deleted the journal
and created an empty one. Likewise, the Rust client ignored a slot of its high-water mark, and `audit`
the history. `keygen`, `genesis` and `checkpoint` could replace `node.toml` or their output.

**Cause.** `Path::exists` returns `false` for every error.

**Fix.** Those callers use `path_exists` or `try_exists`, which return the error. The remaining uses of `exists` precede a creation that
fails on an existing file, only add a sync or a check, or belong to the devnet.

**Tests.** `takes_no_failed_stat_for_a_missing_file` and `takes_no_failed_stat_for_a_missing_slot`. Both use a cyclic link for the error.

**Cost.** None.
