# A member with a final `upgrade_height` ignored `f + 1` upgraded members

**Found by** a model that tested [the fix for early starts](new-early-start-waives-switch-conditions.md) on seven processes, in 2 of 2 runs. No release has it.

**Symptom.** Two members started the next binary early, and a third with an empty disk. A member whose `upgrade_height` was final kept its wire version, which had no quorum left.
With a height that was not final, it followed.

**Cause.** That fix required an announced certificate of the height for any upgraded member to end the conditions on share holders and successors. [Case 1 of the rule](../design/upgrade-switching-rule.md) had relied on that waiver.

**Fix.** `f + 1` upgraded members end the conditions without a certificate.

**Test.** `weak_quorum_of_upgraded_members_needs_no_certificate_whether_or_not_the_height_is_final`.
