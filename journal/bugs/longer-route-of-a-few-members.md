# A longer route to a few members slows a drain (open)

**Found by** the tester of [the fix for all routes](longer-route-sustains-lag.md), on processes: 17 of 25 members at 50 ms rounds and 2% loss. The round trips of three changed from 1 to 225 ms, and the chain submitted 8 s of blocks.
That drained in 30 s, and in a second run not within 75 s. With those routes from the start, it takes 3 s. 40b342d6 was 22 s behind after 75 s.

**Cause,** by reading. B1 attributes only the median delay to a route. For the near majority that is zero, while the quorum's delay stays at 224 ms until the base expires. A lag then has no second copies, and longer timers.

**No fix was tried.** A rule per path would have to tell a route from the full queue of one slow member, which C10 must keep seeing.

**Test.** `burst_drains_after_the_route_to_a_few_members_has_changed` is expected to fail. Seed 0 is 6 s behind after 20 s, and its control `burst_drains_beside_distant_members` takes 2.7 s.
