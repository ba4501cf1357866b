# A restart after a seal needs the next committee's quorum (open)

**Found by** two models, testing agreement and keys.

**Symptom.** With one member down and a joiner not yet started, a restart between the seal and the boundary stalls the current
epoch, although `q` of its members run.

**Cause.** `RecoveryPoll::build_proof` requires `q` share holders of every open epoch before anything is signed.

**No fix was attempted.** Recovery could end per epoch. That rule also protects P1 and P5, and the design model does not have the
recovery poll yet.

**Test.** `restart_stalls_while_next_committee_lacks_quorum.py` in `known-issues/`.
