# Scattered corrupt records on one member stalled finality

**Found by** a model testing the core, on real processes.

**Symptom.** With one of four members down and round trips of 80 ms, corrupt records of the newest epoch on another delayed a height:

| Records | Before | After |
| --- | --- | --- |
| 100 of 1,400 | 3.5 s | 0.8 s |
| 400 of 1,400 | | 0.9 s |
| 100 of 43,000, of which the node found 86 during the run | | 1.8 s |
| 1,399 contiguous | 4.4 s | 2.0 and 2.4 s |
| 100 of 1,400, just after a route change | 4.8 to 22.7 s | 1.7 s |
| 1,399, just after a route change | over 60 s | 4.1 s |

The figures after the fix are single runs on a loaded machine.

**Cause.** By S6, a hole in the newest epoch blocks every receipt. The backfill fetched one hole per round trip, at the braked rate.

**Fix.** Those holes are requested like missing final heights, without waiting for the rate: up to 32 pages and 512 heights at
once. The scrub also pauses for 1 s after it finds damage. At its usual 250 ms it could, by reading, find each hole before the
last repair had ended. S6 is unchanged.

**Rejected by calculation.** Pages of 512 that span all holes would transfer up to 11 MB for an epoch, which takes over 5 s at the
usual upload rate. More requests would overflow the two sources' queues of 16. A request that lists heights needs a wire change.
Signing despite the holes would weaken S6.

**Cost.** A repair adds up to 512 certificates in flight, or 64 on a congested link. The scrub passes damaged regions four times slower.

**Still open.** The delay grows with the damage: one round trip per 32 to 256 distant holes, or per 512 heights. After a restart or a
reopening, known holes lie above the final height, and are [fetched the same way](new-restart-fetches-holes-serially.md).

**Tests.** `holes_of_the_newest_epoch_are_repaired_in_four_round_trips_at_the_minimum_rate` and
`scrub_pauses_for_the_repair_of_a_corrupt_record`. `thousand_distant_holes_are_repaired_in_four_round_trips` is expected to fail.

## More sources in a larger committee

The limit of 32 pages fits the two sources of a committee of four, but applied at 400 too. Each page goes to a random running peer, so the limit is now half of the queues
of a quorum's other members, up to 256. In the unit test at 49 members, four round trips repair 1,000 distant holes instead of 128. It was not timed on processes.

**Cost.** A round trip can bring 256 responses, each verified on the protocol thread. The heights in flight are still at most 512. Nothing changes up to 8 members.

**No bound holds for any damage.** S6 needs the whole epoch, which is 13 MB at 400 members, and 216,000 heights or 66 MB at 100 ms rounds: over 5 s on the required link.

**Test.** `committee_of_49_repairs_a_thousand_distant_holes_in_four_round_trips`.
