# Ceremonies starved on slow hosts

**Found by** the runs of 400 members on 24 hosts, and the scripts with one slow host: handoffs carried over, and wiped members had no share after 52 s.

**Causes.**

- A host that loses time to other guests has a high median delay at any rate. Its members braked to the minimum, and the held rate kept them there.
- Every member braked for a lag that one host caused, also in the refresh that would have ended it.
- The download window and the arithmetic thread's queue let single members fall far behind, and every dealer awaits each of exactly `q`.
- A refresh made every member download and check every dealing.

**Fix.** [The rate](../design/ceremony-rate.md) and [the aggregated refresh](../design/aggregated-refresh.md).

**Tests.** `only_a_standing_queue_takes_a_ceremony_below_its_needed_rate`, `held_rate_does_not_starve_a_host_that_stalls`, `standing_queue_leaves_the_guaranteed_rate`,
`window_holds_the_dealings_that_the_needed_rate_has_in_flight`, `completions_yield_to_the_own_one` and `refresh_aggregates_the_dealings_of_the_members_that_have_a_share`.

**Open.** A host without the processor time for the proofs still makes a handoff of exactly `q` carry over.

**The scripts with one slow host do not pass yet.** These are all runs, on a shared machine.

| script | p99 | result |
| --- | --- | --- |
| wiped disks | 3.4 s, before the refresh opened | shares after 18 s |
| a handoff at 78% stolen | 0.5 s | carried over; a slow member's arithmetic got about 1.5 ms/s |
| wiped disks, at load averages of 200 to 500 | 7.7, 6.4 and 18.7 s | shares after 52 s, 20 s and never |
| a handoff at 85%, likewise | 7.2 and 13.2 s | carried over |
| its control without a ceremony, likewise | 13.3 s | So the last two rows need a quiet machine. |
