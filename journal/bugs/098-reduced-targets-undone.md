# A queue undid the reduction of targets that should drain it

**Found by.** A model that traced failing simulator seeds (overload seed 40116), and measured the fix.

**Symptom.** A backlog grew from 15 to 30 heights, with up to 127% of the link's capacity offered.

**Cause.** A height restored all its targets (C9) once its view expired, or once it was overtaken for an unscaled 250
ms. A queue of 500 ms causes both.

**Fix.** That delay scales with the queue (C10), and under overload the expiry of a view with one candidate restores
nothing.

| 16 members, 15 blocks at once, 12 seeds | not drained in 120 s | the others |
| --- | --- | --- |
| before | 4 | 26 to 86 s |
| only the scaled delay | 1 | 18 to 106 s |
| only the ignored expiry | 0 | 13 to 42 s |
| both | 0 | 13 to 26 s |

**Test.** `backlog_drains_if_votes_wait_in_queues_until_their_view_expires`.

**Cost.** Under overload, failed collectors are replaced later.
