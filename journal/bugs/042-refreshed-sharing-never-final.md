# A refreshed sharing never became final

**Found by** a model that tested refreshes.

**Symptom.** One member held only the old share, and another was 40 ms away. None of 472 heights used the refreshed sharing, so the
old shares stayed, and that member got no further refresh.

**Cause.** Members signed under both sharings for as long as both were live, and a collector combines the first that has `q` signatures.

**Fix.** A quarter of the grace period after its end, and while `q` members claim the new share, a member signs under the old sharing
only from a position's first retry on. Switching at the end of the grace period itself was rejected: the members' periods end at
slightly different times, which would split their signatures and cost a retry.

**Test.** `refreshed_sharing_becomes_final_although_the_old_one_is_faster` in the simulator's `safety/refreshes.rs`.

**Cost.** If members claim the new share and do not sign with it, while another lacks it, each height needs a retry. That takes over `f` faults.
