# A restored member could vote twice in one view

**Found by** a model that searched successive disk losses in the simulator: 13 of 20,000 seeds.

**Symptom.** A member votes before any other, and is rolled back. It is [restored](../design/restoration.md) at once, and votes for a sibling.
Two members that do this in turn cause two vote quorums in one view. The locks on those can exclude each other for good, and S4's
argument no longer holds.

**Cause.** The peers' answers bound the lost locks, because every vote quorum has a voter among them. They did not bound a lost vote
that had no quorum yet. Only the runbook's manual wait of 16 heights avoided it.

**Fix.** A member counts as faulty until every position at which it may have voted has ended.

- *Heights.* C9 allows votes 16 heights above the last one that has a quorum, so the final height must exceed the answers by 16.
  A process that has recovered in the genesis log has lost no such vote.
- *Log entries.* The head may not move for hours, so waiting for it is no option. But a vote there needs `q` endorsers, or the deadline
  of a CarryOver. An endorser now journals the position, and reports it like a vote. The deadline follows from the recovered height.

| other option | why not |
| --- | --- |
| Vote only for a value with `f + 1` other votes | A dishonest collector may hold the lost votes of any number of members. |
| Wait only after an empty or copied journal | A snapshot of the whole disk looks like a restart. |
| Tolerate two vote quorums in one view | It needs a new rule that releases both locks, and a new proof of S4. |

**Cost.** A restarted member is ready 16 rounds later: 8 s at 500 ms, and 192 s at 12 s. It signs meanwhile. An endorser syncs its
journal once more per log entry.

**Tests.** The three in the simulator's `safety/lost_votes.rs`, and `restarted_member_is_ready_only_while_its_chain_node_submits_the_final_blocks`.
The other directed tests of S15 go on without those 16 heights, so the wait hides none of their faults.
