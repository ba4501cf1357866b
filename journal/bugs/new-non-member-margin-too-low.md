# A non-member's margin is too low without any fault (open)

**Found by** a model testing [the fix for stale inventories](new-margin-counts-wiped-member.md), of which it is a side effect, in 2 of 2 runs.

**Symptom.** With 16 healthy members and a margin of 5, a joiner reported -3 to 2 for about 10 s before its ceremony. A node outside every roster started at -11, and needed over 45 s.
The members' margins were unchanged.

**Cause.** A Background connection makes a non-member's inventory of that peer stale, but brings no other. The next poll can take 15 s.

**Options, by reading.** It was found too late to build one. Polling at each such connection adds 400 status messages to the start of each joiner's ceremony, which needs a measurement.
Ignoring Background connections restores a margin that is too high, which can lose the group key. One that is too low only delays maintenance, so the fix stays.

**Test.** `margin_of_a_joiner_counts_every_healthy_member` is expected to fail.
