# Two groups of members took turns to hold an election

**Found by** `burst_of_forks_drains_while_views_have_a_proposer`, on other seeds than its own. With a fork at each height, a height took 577 ms at 500 ms rounds, so the backlog never drained.

**Cause.** Some members had an incumbent, and the others none. The latter voted after their election, which starts once the parent is signable. By then view 1 had expired for the former, since half of
it had passed in advance (V5), and they dropped their incumbent. At the next height the two groups changed roles.

**Fix.** At the height after its election, a member gives view 1 its whole duration. The other group's election then ends in time, and both have an incumbent. A dishonest incumbent gains `1.5 D` once per
election. Letting the expired members adopt the lowest ticket was not built: a dishonest incumbent sees the tickets, and would stall whenever its coalition has the lowest.

**Measured** in the model build: 2 of 24 runs failed before, one of them for this reason, and 2 of 48 after, for [another](view-expiry-counts-as-queue.md).

**Test.** `view_1_passes_before_its_parent_is_signable_except_at_the_height_after_an_election`.
