# A restarted collector waited for a receipt that only it could sign again

This is one cause of the restart's tail with exactly a quorum (bug 152).

- **Found by** `restart_within_a_burst_drains_within_the_latency_limit_under_jitter`, after an unrelated change had redrawn its schedules: 2.03 s in seed 31.
- **Trace.** A collector combined the receipts of heights 81 and 82, and crashed when only the second had left. Its next process learned that 82 was final, and so
  requested 81, which no peer had. Its recovery ended after four attempts with their backoff, 1.8 s after the start. Everyone else awaited its partial receipt.
- **Fix.** A recovery ends once it holds a certificate of every height up to the highest final one. Only receipts can then be missing, and it still fetches them.
  The rule was never one of safety: four failed attempts had the same effect.
- **A regression on the way.** The final height could now rise after the recovery without a new height, which ended C9's first depth early.
  `restarted_member_votes_only_at_the_first_height_of_a_backlog` found that. The depth now lasts until a height above the recovered ones is final.
- **Gain,** in virtual time, over 800 bursts of seeds 100 to 199, before the correction of the depth:

  | | p50 | p99 | maximum | over 2 s |
  | --- | --- | --- | --- | --- |
  | before | 773 ms | 1,447 ms | 3,475 ms | 2 |
  | after | 730 ms | 1,380 ms | 2,300 ms | 1 |

- **Remainder.** One burst of 800 still exceeds 2 s, untraced. In the traced one, the first request for history also went to a member that was down, which cost 0.47 s.
- **Tests.** That test, unchanged, and `catch_up_awaits_no_receipt_of_a_known_certificate`.
