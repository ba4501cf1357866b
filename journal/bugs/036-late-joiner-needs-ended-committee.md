# A late joiner needed the ended committee's quorum

**Found by** two models, testing agreement and keys.

**Symptom.** The chain waited at a final handoff height for a joiner. With one member down and the leaver stopped, the joiner never
learned the seal. A staying member that had missed the seal was blocked in the same way.

**Cause.** A recovering node applied a new decision only after `q` members of that log's committee had answered.

**Fix.** Once the handoff height is final, `q - ceil(n / 10)` answers suffice, which every quorum of the next committee contains.
Signing and `latest` still need `q` of the next committee. [recovery-per-epoch.md](../design/recovery-per-epoch.md) has the argument and the cost.

**Tests.** The two `*_needs_no_quorum_of_the_ended_epoch` in the simulator's `safety/recovery.rs`.
