# The farthest region got two copies of most outcomes

**Found by** tracing why `burst_of_40_blocks_…` needs more than its original 156 messages per height.

**Cause.** A collector ignored the signatures of a final height, with the sources that they name. The partial signatures and receipts of the farthest region always reach the main collector that late.
So it took those members for ones that had named nobody, and served them beside their own collector, at every height.

**Fix.** It notes the sources of a late partial signature or receipt. Late votes stay ignored, since C5 counts the recent voters.

**Measured** in the model build. A height of a burst takes 161 messages instead of 167. With 64 members in three regions and no faults, a member sends 11.3 KiB per height instead of 12.2, at the same p50 and p99 (two seeds).
Seed 13 of `first_handoff_on_links_with_little_spare_capacity_…` failed with this change alone, and passes after the change of log entries that landed before it. It was not traced. In 60 other seeds, the slowest height had a
median of 1.43 s with and without the change, and a maximum of 1.91 and 1.84 s.

**Test.** `burst_takes_one_outcome_per_member_and_step_once_the_collectors_have_settled`.
