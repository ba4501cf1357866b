# Restored copies of erased shares sign again (fixed for `data/`, open for whole hosts)

**Found by** a model that reproduced the known safety limits on real processes.

**Symptom.** `tar` archives of three of four data directories finalized a sibling after the erasure. So did `f + 1` rollbacks in a
past committee.

**Cause.** Everything that a node knew about an erasure was in the directory that was restored.

**Fix.** The node lists the digests of erased secrets beside `identity_file`, and erases a listed one again at its start.
`restored-secrets.md` has the options, and why secrets are not encrypted.

**A mistake on the way.** The new test failed once in twelve runs. A kill between the erasure of a share and that of its decryption
key let the restored node derive the share again. Shares are now erased last. A model testing the fix also showed that one failed
read of the list at a start emptied it at the next erasure. Each write now merges the file first.

**What stays open.** `q` hosts that are restored whole, or archives on new hosts, have exactly the state in which they could sign, and
clients verify with one constant key. Only storage that is not rolled back, such as a TPM, could tell them apart.

**Tests.** `restored_data_directory_revives_no_erased_share`, `start_erases_only_a_restored_secret_that_the_record_lists` and
`erases_a_share_after_the_key_that_derives_it`. `archived_shares_sign_after_erasure.py` and `past_committee_rollback_forks_chain.py` in
`known-issues/` show the open part; their controls are the original cases, and pass.

**Cost.** Two syncs and 32 bytes per erased secret.
