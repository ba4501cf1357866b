# A recovery seated the former keys if af20bb4 had assembled its genesis file

- **Found by** a model testing [the revised thresholds](new-recovery-with-waiting-candidates.md).
- **Symptom.** A withdrawn former key evicted a member in 2 of 2 runs, and in another whose keys were from af20bb4 too.
- **Cause.** Neither [rule](../design/former-network-identities.md) applied to a genesis of version 1. The validators' rule was exempt because that hash omits the sequences.
- **Fix.** Validators apply their rule to every version, with the sequences of their own file. af20bb4 signs the time too. A genesis of 0.2 has no sequences, and
  refuses nobody, but its predecessor's identities are unsigned.
- **Wrong guess.** A report said that af20bb4 signs the sequence 1, so the adapter's rule was first extended too, with a lower bound for version 1. A control run showed the
  time in such an identity, and that special case was removed.
- **Rejected.** Refusing to begin a ceremony from such a file: a member that missed a released chain's genesis looks the same, and an upgraded recovery stays exposed.
- **Test.** `version_1_genesis_refuses_an_identity_of_a_former_network`, formerly an expected failure.
- **Cost.** On a chain of af20bb4 whose `first_height` exceeds 1, a candidate whose keys are older than the genesis signs again, unless [it registered later](new-first-network-refuses-older-joiner.md). An operator who skipped the comparison of
  checksums can have a file with other sequences, and so another bound. That affects only which rosters its own chain API accepts, and no log entry.
  It is [an open issue](new-version-1-age-verdicts-differ.md).
