# 147: Retries multiply the cost of a slow signer

- **Found by** a tester, with 100 validators of which 16 shared a core that lost 80% of its time.
- **Showed as** finality 12 to 44 s behind after 33 disks were wiped, and no new shares.
- **Cause.** The wiped members answered the probes, and so hid the slow host. All others then retried, drew tickets and fell back to TCP, which quadrupled that host's work. The wiped members also
  drew tickets, and their timeouts ended views that the slow votes would have decided.
- **Fix.** [One budget, and notices that postpone backups](../design/retry-budget.md). Members without a share count toward no delay, draw no ticket and hold view 0.
- **Tests.** `slow_signers::*` in the simulator, `peers_that_cannot_sign_hide_no_slow_signer`, `false_alarms_leave_a_reserve_and_final_heights_repay_them`.
- **Open.** The lag no longer sustains itself, but its first peak still exceeds 2 s: `slow_hosts::wiped_members_get_shares_…`.
