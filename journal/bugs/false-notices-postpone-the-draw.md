# False notices postponed the draw for 12 s

**Found by** mixed seeds 564, 1089, 1394 and 1904, by latency seeds 906 and 1083, and by a tester on processes. It came with [the retry budget](../design/retry-budget.md), so no release has it.

**Cause.** While a source said that it lacked signatures, only the ranked collectors checked that. Ranks are predictable, so the coalition can hold all of them. In seed 1089, the notices postponed attempt 1 of height 2
to the fourth expiry, at 4 s. That was the first attempt in a lag, which has no draw. So the first draw came at the eighth expiry, at 12 s.

**Fix.** A notice postpones an attempt only once the position has had a draw or has `f + 1` ranked collectors, or after false alarms have used the budget. A forced attempt counts at least as the second,
and its first draw may use the whole budget. [The options and their numbers](../design/retry-budget.md#checking-a-notice).

**Tests.** `false_notices_of_every_ranked_collector_postpone_no_first_draw`, `signer_that_stalls_for_three_seconds_causes_one_draw_beside_few_ranked_collectors` and
`first_attempt_that_a_notice_cannot_postpone_counts_as_the_second`.

**Open, by argument.** A coalition that first causes two false alarms, and holds every ranked collector of the next height, still gains the time to the fourth expiry, about 4 s. No dishonest behavior of the simulator aims at that.
