# A proposer's own draft delayed a better-ranked one

**Found by** restoring seed 1 of `unfinished_refresh_does_not_prevent_a_handoff`. No refresh opened in the 4 s before the handoff.

**Cause.** A dishonest member sent each member another registration, so two proposers of one tier had different drafts of the Open. R4 counts the draft that a member would build as tier 0.
Each proposer therefore took its own for the better one, and held back its endorsement of the other for `D`. With exactly `q` correct members, neither got a quorum.

**Fix.** That draft is still checked first, but delays only the drafts whose shared rank is worse. A member may check one further draft without that wait.

**Measured** in the model build: 3 of 24 runs failed before, and 0 of 40 after.

**Tests.** That one, and `draft_that_it_would_build_delays_only_drafts_of_a_worse_rank`.
