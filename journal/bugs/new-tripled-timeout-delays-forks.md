# A tripled timeout delayed forks under jitter

**Found by** a model that tested [the rules for lasting backlogs](new-backlog-after-restart-of-all.md), of which this is a regression.

**Symptom.** Five of seven members had round trips of 40 to 240 ms, and one of them got a losing sibling at every third height. After a
burst of six blocks, 35 to 43% of the heights exceeded 2 s. None did at af20bb4.

**Cause.** Jitter counts as an overload, so the lag of the burst never ended. View 0 then lasted three times as long at each member
that saw no fork, and the view change needed all their timeouts.

**Fix.** That rule is removed.

The table has the late heights of 1,000 in the simulator, by round trip and jitter each way. The last column restarts three of four members on links of about 120 kbit/s.

| view 0 is tripled | 40 and 100 ms | 200 and 60 ms | 200 and 100 ms | not drained in 120 s; mean drain |
| --- | --- | --- | --- | --- |
| in a lag under overload, as before | 508 | 282 | 875 | 2 of 600; 23 s |
| that, with a lag that ends with its backlog | 92 | 124 | 875 | |
| only if the quorum's round trip exceeds `max_round_trip` | 0 | 282 | 875 | |
| only above 1.5 times that | 0 | 0 | 29 | 2 of 600; 26 s |
| only if the queueing delay exceeds `max_round_trip` | 0 | 0 | 17 | 11 of 600; 27 s |
| **never** | 0 | 0 | 17 | 5 of 600; 29 s |

The fourth row would keep the fault on longer routes, for a gain that 600 seeds hardly show.

**Test.** `forks_that_one_member_sees_stay_timely_after_a_burst_under_jitter`.

**Cost.** The drain in the table. With 16 members at 20 ms, 20 of 20 seeds drain, in 22 s instead of 19.
