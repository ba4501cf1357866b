# A power loss and damage to both copies dropped an acknowledged commit

**Found by** the model that made the journal's syncs concurrent. Another showed it on real processes, with an emulated power loss.

**Symptom.** The validator started without a block that it had acknowledged, and reported nothing: 3 of 3 runs.

**Cause.** The end position, which tells damage from a tear, was synced up to 1 s after the commit had returned.

**Fix.** The commit waits for that sync, unless its first syncs took 100 ms or more. The validator then stopped in 3 of 3 runs.
`journal-copies.md` has the options, and the argument that slower disks cannot have both this and finality within 2 s.

**Tests.** `syncs_both_copies_and_the_end_position_with_each_commit` and `reports_damage_to_both_copies_after_a_power_loss_on_a_fast_disk`.
They emulate syncs of 99 ms; the first used to replace the threshold, and so passed with a default of zero.

**Cost.** Three syncs per commit instead of two, and twice the wait.

**Slow disks, later.** Every signature now waits for the end position on any disk, while the next commit runs beside that sync
([the numbers](../design/journal-copies.md#waiting-twice-on-a-slow-disk)). `each_signature_waits_for_the_end_position_on_a_slow_disk` failed without it:
a height was final after three syncs. The reply to a submitted block still did not wait.

**Block replies, last.** They now wait too, because a 200 promises that the block is on disk, and a damaged journal must stop the node.
With syncs of 400 ms, a real process had started without the block in 3 of 3 runs, and now stopped in 3 of 3.
`block_reply_waits_for_two_syncs_and_history_read_for_one` failed without that: the reply came after one sync.
`reports_damage_to_both_copies_after_the_position_sync_of_a_slow_disk` shows that the second sync suffices. The two replace an expected failure
that omitted the sync itself. [The cost](../design/journal-copies.md#block-replies-and-the-serial-syncs-that-remain) shows only with syncs above 175 ms.
