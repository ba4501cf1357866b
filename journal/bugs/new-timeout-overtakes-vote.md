# A timeout overtook a repeated vote, and started a needless view

**Found by** a model that ran the test of a lost vote with reordered messages.

**Symptom.** With exactly `q` members, one lost vote cost a view change.

**Cause.** A member repeats its vote when view 0 expires, and sends its timeout just after that. A collector that got the
timeout first had `q` timeouts, and combined them at once.

**Fix.** Timeouts of view 0 are combined at once only if `q` of their signers' votes have arrived, and otherwise after
`hedging_delay` (C5). At a fork all have voted, so nothing waits.

**Test.** `lost_vote_of_an_exact_quorum_starts_no_view_despite_reordering`.

**Cost.** 120 ms if the quorum needs a member that may not vote in view 0.
