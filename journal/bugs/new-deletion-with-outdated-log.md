# A former member with an outdated log allowed its deletion

**Found by** the [promise check](../reviews/identities-on-processes.md), seed 43 of `turnover`. A retired node was paused, listed again, and resumed as a member of epoch 10
with a log that ended at epoch 8. It still reported `can_delete_data`, and the harness deleted its directory. It held no secret yet.

**Cause.** M6 asked whether a known committee lists the node, and not whether it knows the committees.

**Fix.** M6 also requires the committee of the highest final height that the node has seen. A node that has heard nothing since it retired cannot know of a later roster,
so the operator who lists it again must keep its data; deleting it costs one disk loss.

**Test.** `former_member_that_lacks_the_committee_of_a_final_height_may_not_delete_its_data`.
