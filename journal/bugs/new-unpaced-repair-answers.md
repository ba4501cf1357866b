# One member could make every helper answer repair queries without a limit

**Found by** a model that reviewed [the repair of a share](../design/share-repair.md), by reading and then in the simulator.

**Symptom.** A dishonest member repeats a valid query for its own share. Each helper runs one job per control pass for it, and sends an answer of `48 q` bytes, for as long as that lasts. The simulator's checker of costs fails within ten seconds.

**Cause.** The queries had no quota, and B6 paces only the responses to requests.

**Fix.** Each member gets one answer per second, after a burst of eight. A further query waits instead of being dropped, since a timeout would rank a correct helper behind the dishonest ones.
By calculation, 133 of 400 members together still draw 1.7 MB/s from a helper, and 70% of its thread for arithmetic, where jobs take turns.

**Test.** `helper_answers_a_member_once_per_second_after_a_burst`.
