# One member could make every helper answer repair queries without a limit

**Found by** a model that reviewed [the repair of a share](../design/share-repair.md), by reading and then in the simulator.

**Symptom.** A dishonest member repeats a valid query for its own share. Each helper runs one job per control pass for it, and sends an answer of `48 q` bytes, for as long as that lasts. The simulator's checker of costs fails within ten seconds.

**Cause.** The queries had no quota, and B6 paces only the responses to requests.

**Fix.** Each member gets one answer per second, after a burst of eight. A further query waits instead of being dropped, since a timeout would rank a correct helper behind the dishonest ones.
By calculation, full jobs draw 1.2 MB/s from a helper among 400, and half of its thread for arithmetic. That took 8 members while two sharings were live, and now takes 95.

**Test.** `helper_answers_a_member_once_per_second_after_a_burst`.
