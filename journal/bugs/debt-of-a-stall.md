# The debt of a stall kept dead collectors in place

**Found by** a new test of a member that resumes after a minute, whose collectors have died. A [review](../reviews/0.5-speed-agreement.md) had seen 3.6 s. One seed in nine took 9.0 s.

**Cause.** The stall's attempts had taken the debt above 768, where nothing adds targets (C13). The stalled height became final through its reserves. The next one sent its partial signatures to three dead collectors, until time had repaid the debt.

**Fix.** The first final height after `24 R` without one cancels the debt. Attempts use up the budget in about that time. A lag whose heights each take that long now has more retries; their timer still limits them to one per 2 s.

**Result.** That seed takes 2.09 s, which still exceeds P6. If the collectors fail just after a stall, two of six seeds fell from 2.3 s to 1.9, and two stayed at 2.8 and 5.3 s. There, variants split the signatures, and in a lag only the lowest height replaces its collectors.

**The wrong guess** was the review's: that slow vote quorums restart the timers. Ignoring an outcome whose source had been replaced gained 0.2 s in two of six seeds, and is not in the product.

**Tests.** `final_height_cancels_the_debt_only_after_a_stall`. With the fix disabled, it fails: the debt outlasts a stall of 6 s. `heights_are_timely_after_a_partition_of_40_seconds` passes either way, and is no test of this fix.
`exact_quorums.rs` has both cases as expected failures, and a restart: its reserved height needs view 2 (S17), which takes 1.9 to 2.04 s in three regions.
The end of a 40 s partition takes 0.4 to 0.6 s in the simulator, which has no redials, so the 4 s on processes have no test.
