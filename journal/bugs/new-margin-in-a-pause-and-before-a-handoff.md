# The margin was too high before a handoff, and too low in a pause

**Found by** a model testing the fix of [bug 140](140-margin-counts-who-cannot-sign.md), on processes.

## The receivers' margin counted stopped members

- **Symptom.** 40 members awaited 4 absent joiners, with a margin of 10. One second after 10 members had exited on SIGTERM, 28 of the other 30 reported 1 to 3.
- **Cause.** A stopping member announces `Closed`, which only the signers' margin read. With absent joiners, the receivers' margin is the lower one.
- **Fix.** `compute_margin` drops such a peer from every margin.
- **Test.** `margin_of_the_receivers_drops_a_stopping_member`.

## One member made the margin negative in a pause

- **Symptom.** One of seven members had `max_block_interval_ms = 60000`. In a pause of the chain the margin was -4, where 2 was right. With equal settings it fell to -4 for under a second.
- **Cause.** `Paused` members count only if no member is `Timely`. But `Timely` means both "I hold the next block" and "it is not overdue yet".
- **Fix.** A member claims `Stalled` if its next block has awaited finality for 2 s, *and* another member claims `Paused`. `Paused` members count unless one claims `Stalled`.
  Overload alone makes nobody `Paused`, so it adds no message.
- **Cost.** If stopped chain nodes stall finality, the margin falls one control pass and one message later. If they fail to resume after a pause, it falls 2 s later.
  Each other member then sends two more inventories.
- **On seven processes,** one run each: the margins ranged from -4 to 2 in the pause before the fix, and were always 2 with it. When only four chain nodes resumed, all were 0 after 2.3 s.
  The true value was -1: the member with the long interval counts until its own block is overdue, as it did before.
- **Failed attempt.** A member whose next block has awaited finality for the timeout claimed a new state, `Stalled`, and `Paused` members counted unless some member did.
  On processes the margin then stayed 2 in three runs. But each member sends two more inventories per stall, also under overload, and
  `reconnections_repeat_only_the_lowest_heights_of_a_backlog_under_overload` failed on seed 0, where it observed no vote. That was not traced, so the change is not applied.
- **Rejected.** Claiming `Paused` after the timeout, whatever the setting: the margin would then fall between any two batches.
- **Tests.** `margin_is_constant_while_the_chain_pauses_and_resumes`, and for the other direction `margin_is_negative_if_too_few_chain_nodes_resume_after_a_pause`.
