# A handoff's late downloads no longer caught up

**Found by** restoring the limit of `downloads_that_start_late_…`: downloads that start 120 s late ended at second 420, for a limit of 410.

**Cause.** [The catch-up was deleted](../design/ceremony-rate.md) together with two other rules, and never measured alone. What remained aims at a fraction of the remaining time, which
[once cost a handoff of 1,000](../design/slowest-host.md). The speed-up makes up for that only while the latency shows spare capacity.

**Fix.** Downloads that are behind use up to 1.3 times the plan, to end within 0.7 of the usable lead, as in 0.4.0. That rate is no part of the needed one, so any queue takes it. It was not measured on separate hosts.

**Test.** `downloads_that_start_late_still_end_at_their_planned_time`.
