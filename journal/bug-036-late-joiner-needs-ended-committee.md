# A late joiner needs the ended committee's quorum (open)

**Found by** two models, testing agreement and keys.

**Symptom.** The chain waits at a final handoff height for a joiner. With one member down and the leaver stopped, the joiner never
learns the seal.

**Cause.** A recovering node applies a new decision only after `q` members of that log's committee have answered.

**No fix was attempted.** It could apply a seal once `q` members of the committee that it names have answered. That needs the same
extension of the design model as [the restart after a seal](bug-035-restart-needs-next-committee.md).

**Test.** `late_joiner_needs_quorum_of_ended_epoch.py` in `known-issues/`.
