# Under jitter, a reconnection omitted most of a backlog

**Found by** a model that tested [the rules for lasting backlogs](new-backlog-after-restart-of-all.md), of which this is a regression.

**Symptom.** Five of seven members had round trips of 40 to 240 ms on idle links, and one restarted within a burst of 16 blocks. The burst
was final up to 5.6 s later, instead of 2.5 s at af20bb4.

**Cause.** Jitter counts as an overload, so a reconnection repeated only the lowest three heights. Each higher one waited for its own retry.

**Fix.** That limit applies only while the queueing delay exceeds `max_round_trip` (C10). No shorter queue closes a connection.

| 320 simulated restarts | above 2 s | longest |
| --- | --- | --- |
| before | 29 | 6.2 s |
| **the limit only behind such a queue** | 18 | 5.7 s |
| no limit, as before the regression | 18 | 5.7 s |

**Test.** `reconnection_repeats_a_whole_backlog_under_jitter`.

**Cost.** Behind a queue of 50 to 250 ms, a reconnection repeats up to 16 heights instead of three.

The 18 late restarts had [another cause](new-messages-above-window-dropped.md).
