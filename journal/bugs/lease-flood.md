# Twelve silent collectors made a backlog serial

**Found by** a model reviewing the standing collectors, before any release had them.

**Symptom.** 12 of 37 members announce leases for the partial signatures and receipts, and send nothing else. In three simulated regions, a burst of
60 blocks took 25 s, and ended only because the test let the leases expire. That is 2.4 heights per second, so a chain with 100 ms rounds would never catch up.

**Cause.** In a backlog, only the lowest height gets a rescue, since the rescuer becomes a standing collector and serves the others. A full table refused it.
A member whose deliverer had no lease also named no source, so it saw no further failure, and its positions became narrow again.

**Fix.** Beside a full table, each rescue after a timeout counts as a failure. While that keeps positions wide, the ranked collectors combine at any depth.
The burst takes 2.8 s, and one of 240 blocks 9.6 s. With the leases of the votes and the highest term too, 120 blocks take 6.0 to 6.8 s in two seeds.

**Rejected,** by reasoning: a newcomer evicts the lease that delivered longest ago. Members would evict different ones, so no collector need get `q` signatures,
and each dishonest announcement could remove a correct collector.

**Test.** `burst_drains_while_silent_collectors_hold_every_lease`.
