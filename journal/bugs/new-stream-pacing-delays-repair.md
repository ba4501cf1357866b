# After a ceremony and a change of route, the sources pace a repair that finality needs

**Found by** a model testing the concurrent repair of 753ec6a, on real processes.

**Symptom.** Three of four members run on idle links. Round trips rise from 10 to 160 ms 1 s after a seal, and 5 s later one member finds
64 contiguous corrupt records. The worst latency is 6.0 and 2.8 s in two runs, and 0.33 s without the handoff or the change of route.

**Cause.** The brake takes the longer route for a queue, and falls to 2,000 B/s. Until 60 s after a ceremony, T11 applies that rate to
every Background response. `Priority::Finality` bypasses only the requester's rate.

**Failed attempt.** Without T11, the two simulated heights after the damage take 1.0 s instead of 3.4 s, which confirms the cause. But three
tests on the slowest links then fail: 76 of 600 and 65 of 1,197 publications are late, and one backlog does not drain.

**Fix.** A request does not tell its source the priority, so the source infers it. It suspends T11 while two heights await their receipts,
if within 2 s it has answered a member's request that lay wholly within the final heights of the newest epoch. The worst latency on real
processes is now 0.7 s, and the two simulated heights take 1.1 s. The tests on the slowest links pass.

**Test.** `small_repair_is_timely_after_a_handoff_and_a_change_of_route`.

**Cost.** A dishonest member can make such requests, and so suspend T11 at a source whenever two heights await receipts there. B6 still limits the rate.
