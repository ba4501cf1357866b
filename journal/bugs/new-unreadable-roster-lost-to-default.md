# The default roster replaced one that was briefly unreadable

**Found by** a model testing the core, on real processes.

**Symptom.** All members had accepted a roster, and restarted after the default roster's deadline. Reads of `rosters/` failed for
0.5 s. They sealed the former members, and reported nothing.

**Cause.** The node reads a roster again after 5 s. Meanwhile the protocol did not know that one was stored.

**Fix.** From its start, the node tells the protocol which epochs have a stored roster that it has yet to submit. They get no
default roster. A timeout was rejected, since a longer read error would have the same effect as before.

**Cost.** A member whose roster stays unreadable endorses no Open of that handoff until it gets the roster again. If that leaves fewer
than `q` endorsers, the epoch ends in a CarryOver, which is reported.

**Test.** `default_roster_does_not_replace_one_that_is_unreadable_at_a_restart`.

**A regression.** A model testing the fix flipped one bit of a roster while `f` members were down, and the epoch carried over. A wrong checksum now counts as
a missing file, and is not read again. The test is `corrupt_roster_does_not_prevent_the_default_handoff`.
