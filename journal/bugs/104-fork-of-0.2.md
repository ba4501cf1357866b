# An upgrade could complete a fork of 0.2

**Found by** a model reading the agreement rules ([the schedule](../reviews/safety-review-fourth-pass.md#the-schedule)). Another reproduced
it on 0.2 alone.

**Symptom.** 0.2 lacks S14, so two members can lock different versions of one hash. Their signatures on a child add up to a
certificate, although a sibling of that hash can still win. By reading, the second signature could be made after the upgrade.

**Cause.** S4 let an upgraded member sign a child on its own lock.

**Fix.** After converting a journal of 0.1 or 0.2, a member requires a certified parent, up to 32 heights above the highest
certified one at the end of its first recovery. A quorum has upgraded by then, and no earlier version tracks more heights. A
certificate with one such signer has a certified parent. A fork that 0.2 has signed entirely cannot be revoked; the changelog says
how to look for one.

**Tests.** `upgraded_member_signs_a_child_only_after_its_parent_is_certified_for_one_window`. The completion of such a fork was
never run on real processes.

**Cost.** The certificates of those 32 heights are signed one after the other.
