# One corrupt record made a member download the rest of its epoch

**Found by** a model testing the core.

**Symptom.** With exactly `q` members and 30,000 heights, finality resumed 4.5 s after a pause of the peers instead of 0.1 s. The
member downloaded 7.9 MB, of which it lacked one height.

**Cause.** A hole that no peer serves, or that a start finds, lowers the final height. The ledger forgot that the higher heights
were stored.

**Fix.** It remembers them, and passes them once the hole is filled. Only the last of each run is fetched, unless it is in memory.

**Test.** `filled_hole_needs_none_of_the_stored_heights_above_it`.

**Cost.** None.
