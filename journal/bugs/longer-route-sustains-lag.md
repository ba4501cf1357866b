# A longer route sustained a lag

**Found by** a tester on processes: 9 of 13 members at 50 ms rounds and 1% loss, whose round trip changed from 1 to 225 ms. Finality was 55 s behind after 75 s. 0.4.0 fails too, with 46 s.

**Cause.** The probes take a longer route for a queue, which gets no second copies and longer timers. The repair of losses then cannot keep up. And B1 attributed a delay to the route only while finality kept up.

**Fix.** It does so in a lag too, if the delay is at most `max_round_trip` and stays within a sixteenth for 5 s. Without those two conditions it [took real queues for routes](saturation-never-ends-under-jitter.md):
5 of 80 hard overload seeds failed instead of 1. With them, 1 does.

**Result.** The tester's case drained in 16 and 17 s. With only the fix of the saturation, it was 21 s behind after a minute. With that route from the start, it takes 7 s. A route that changes *and* jitters is still not recognized in a lag.

**Test.** `constant_delay_in_a_lag_is_a_route_unless_it_exceeds_max_round_trip`. With the fix disabled, it fails: no route, instead of 224 ms. The simulator drains this case either way, in 5.5 s instead of 8.6, so it has no test there.
