# Restored copies of erased shares sign again (open)

**Found by** a model that reproduced the known safety limits on real processes.

**Symptom.** `tar` archives of three of four data directories finalize a sibling after the erasure. So do `f + 1` rollbacks in a
past committee.

**Why whole snapshots cannot be fixed.** `q` restored hosts have exactly the state in which they could sign, and clients verify
with one constant key. Only storage that is not rolled back, such as a TPM, could tell them apart.

**Left to try.** Encrypting each secret with an erasable key outside `data/` would make an archive of that directory alone
harmless.

**Tests.** `archived_shares_sign_after_erasure.py` and `past_committee_rollback_forks_chain.py` in `known-issues/`.
