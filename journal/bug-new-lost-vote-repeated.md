# A restored member can vote twice in one view (open)

**Found by** a model that searched successive disk losses in the simulator: 5 of 5,000 seeds.

**Symptom.** A member votes before any other, and is rolled back. It is [restored](restoration.md) at once, and votes for a sibling.
Two members that do this in turn cause two vote quorums in one view. No second certificate or stall has been shown.

**Cause.** The peers' answers bound the lost locks, because every vote quorum has a voter among them. They do not bound a lost vote
that has no quorum yet. The runbook's wait of 16 heights after a lost journal avoids it.

**Options, none built.** Require `pipeline_depth` more final heights for a restoration, which delays every restart and leaves the head
of the log open. Or vote at those positions only for a value that has `f + 1` other votes, which needs a rule for a restart of all.

**Test.** `restored_member_repeats_no_lost_vote_for_another_block` in the simulator's `safety/lost_votes.rs`, which is expected to fail.
