# A correction cannot revoke a vote

**Found by** a model that reproduced the known safety limits on real processes.

**Symptom.** Three of four members voted for a mistaken round during a partition. All four answered the correction with a plain
200, and the mistake became final.

**Cause.** Their votes formed a quorum once the partition ended.

**Fix.** Only the wrong answer is fixed. The reply has `other_version_can_become_final: true` if this validator held, voted for or
saw a quorum for another version. The mistake can still win, which is a known issue.

**Tests.** `correction_of_a_block_with_a_vote_is_reported_as_contested` needs the new field.
`correction_that_precedes_every_quorum_becomes_final` is expected to fail.

**Why no correction can always win.** Let `f + 1` correct members sign the mistake's certificate, and `f` dishonest ones complete
and hide it. No correct member can tell this from a run in which no certificate exists. If the correction became final in that
run, it would in this one too, against P1.

**Not built.** A member without a lock could decline a replaced version for some seconds. That helps only if at least `q` chain
nodes make one mistake, and a partition delays their votes until the corrections. If some member has locked first, it neither
times out nor changes its vote, so the height would wait for that whole delay, and the mistake would still win.

## The highest round

**Symptom.** Once a block with round 2^64 - 1 was final, no later block was valid.

**Fix.** The chain API refuses a round that exceeds its height by more than 2^62, with 422. That covers every small negative number that a chain node
casts, and admits Unix nanoseconds. The limit rises with the height, so every final block has a valid child.

**Rejected.** A fixed limit moves the dead end to that limit. A limit on the step from the parent cannot be checked before the parent arrives, and a
long outage is a valid large step.

**Test.** `highest_accepted_round_leaves_a_round_for_the_next_block`.

**Cost.** A chain whose rounds are already beyond the limit cannot continue. A lower mistake that becomes final still rules out the chain's own rounds,
so its chain nodes must continue above it.

## A repeated correction

**Symptom.** A member voted for a sibling, and could sign only timeouts for the mistake. The first reply to the correction had the flag, and a repetition,
as after a lost reply, did not.

**Cause.** Timeouts are not journaled, so the flag came from the held version, which the first submission replaces.

**Fix.** The last replaced version of each hash is kept until its height is final. A snapshot writes it before its replacement, so no record is new.

**Tests.** `repeated_correction_of_a_block_without_a_vote_stays_contested` and `records_restore_a_replaced_version_without_making_it_a_candidate`.
