# A restart after a seal needed the next committee's quorum

**Found by** two models, testing agreement and keys.

**Symptom.** With one member down and a joiner not yet started, a restart between the seal and the boundary stalled the current
epoch, although `q` of its members ran.

**Cause.** `RecoveryPoll::build_proof` required `q` share holders of every open epoch before anything was signed. A seal that arrived
before the first `latest` also suspended all signing.

**Fix.** [Recovery ends per epoch](../design/recovery-per-epoch.md). The node signs and serves the current epoch while it polls the next
committee, and `catching_up` names that committee. It stays `recovering`, and unready, until that one has answered.

**Kept.** A node that starts when the handoff height is certified serves no `latest` before the next committee has a quorum. P5 needs
that wait.

**Tests.** The three `*_signs_while_the_next_committee_lacks_a_quorum`, and
`quorum_of_the_ended_epoch_yields_no_latest_at_the_handoff_height`, in the simulator's `safety/recovery.rs`.
