# A longer route to a few members slows a drain (open)

**Found by** the tester of [the fix for all routes](longer-route-sustains-lag.md), on processes: 17 of 25 members at 50 ms rounds and 2% loss. The round trips of three changed from 1 to 225 ms, and the chain submitted 8 s of blocks.
That drained in 30 s, and in a second run not within 75 s. With those routes from the start, it takes 3 s. 40b342d6 was 22 s behind after 75 s.

**Cause,** by reading. B1 attributes only the median delay to a route. For the near majority that is zero, while the quorum's delay stays at 224 ms until the base expires. A lag then has no second copies, and longer timers.

**Attempt** (0ccdec33, undone). A path is *steady* if its round trip is at most `max_round_trip`, and its delay has stayed within a sixteenth for three samples and 5 s. In the quorum's delay it then counts at most as the median.
The first other sample ends that, so a chance match hides a queue only briefly. Adding such a delay to the path's base was rejected: chance matches would then hide each standing queue in turn.

**Result.** In the simulator's model build, seeds 0 to 3 drain in 4.5 to 8.1 s instead of 12 to 22, and 16 seeds in 4.2 to 8.1 s. The control takes 2.3 s; the first 5 s or more of the lag still pass without second copies.
With the real cryptography, which draws other schedules, 14 of those 16 seeds drain in 3.7 to 9.4 s. Two are still 2.5 and 3.4 s behind at the test's limit of 10 s, so the fix is partial.

**Cost.** The others no longer see a member's full queue if it is constant and that short. That member still sees it.

**Why it was undone.** `mean_late_height_takes_no_more_packets_than_a_timely_one_in_a_large_committee` failed, with 418, 408 and 399 packets for 401, 403 and 397. Without this rule they are 406, 392 and 403; the three other new rules of that time change nothing there.
It probably hides a slow signer's queue, which was not traced.

**What it left open.** A route that jitters by more than a sixteenth of its change. And each of 400 members is probed only every 25 to 47 s, so the three samples take up to 140 s.

**Tests.** `burst_drains_after_the_route_to_a_few_members_has_changed`, and its variant with 30 ms of jitter, are expected to fail.
