# A returning member reported `retired`

**Found by** a model that ran a cluster under random faults.

**Symptom.** A former member was in the next roster again, lost its disk, and started during that handoff. It reported `retired`, and
was deleted, which left a dead seat.

**Cause.** The state depended on the node's own roster and initial key, both of which were on the lost disk.

**Fix.** A receiver of the running Open is `joining`. So is a node without a roster that the rosters of `f + 1` members list, which
their answers to its polls show.

**Tests.** The two `wiped_former_member_*` tests in the simulator's `safety/retirement.rs`. Both report `Retired` without the fix.

**Cost.** None.
