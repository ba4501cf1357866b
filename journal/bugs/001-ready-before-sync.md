# A rolled-back member was ready before its recovery was durable

**Found by** a model that reproduced the known safety limits on real processes.

**Symptom.** A rolled-back member with a slow fsync answered `/readyz` with 200. After a second rollback, a power loss and a partition,
two blocks were final at one height.

**Cause.** The end of a recovery only queued the sync of the history and the checkpoint. A recovery also knew only of the heights whose
vote quorums its peers reported: at most 18 each, and none that was withheld.

**Fix.** The node is [restored](../design/restoration.md) only once the heights and log entries on which its peers had voted have their outcomes
here, and a later write has synced the whole history with a checkpoint. Reported vote quorums are journaled.

**Tests.** Each fails with the former conditions of readiness:

- `restored_member_can_lose_power_at_once`, `lock_on_a_withheld_vote_quorum_delays_the_restoration` and
  `lock_above_the_reported_vote_quorums_delays_the_restoration` in the simulator's `safety/rollbacks.rs`;
- `reported_vote_quorum_restricts_the_votes_after_the_next_start` in the signer's tests, without the journaling.

**Cost.** One more sync per start. A member that restarts in a stall is unready until the stall ends.
