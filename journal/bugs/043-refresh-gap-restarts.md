# The gap between refreshes restarted on the node that needed one

**Found by** a model that tested refreshes.

**Symptom.** A member lost its disk long after the epoch's last refresh, and got its share only in the next epoch, after 124 s instead of 2 s.

**Cause.** A fetched or replayed Activate got the present time, from which R1's gap was counted.

**Fix.** A node applies no gap after a refresh that it applied before the end of its recovery. An Open needs `q` endorsers, so the other
members still enforce it.

**Test.** `gap_between_refreshes_does_not_restart_on_a_wiped_member` in the simulator's `safety/refreshes.rs`.

**Cost.** After a restart of `q` members, one refresh can come early. The limit of two requests per member and epoch still holds.
