# 151: A late endorser made every member propose, and download its skipped parts

- **Found by** a handoff of 1,000 on 24 hosts with a third paused, whose last endorsements delayed heights by 7 s.
- **Causes.** With exactly `q` members, every tier starts while one endorsement is missing. Each proposer then announced its draft unpaced, cost every endorser a ticket check and a signature per announcement,
  and downloaded its skipped parts after `6 D`. The last endorser completed all quorums at once, and each proposer could broadcast its own.
- **Also found,** by the regression test. A proposer that had asked for its peers' parts, and then repeated an endorsed draft instead, still downloaded every part `2 D` later.
- **Fix.** An endorser objects to a draft that it cannot endorse, and only that makes a proposer verify. Late proposers pace their messages, and wait for better ones to broadcast the quorum.
  An endorser signs an entry once, and checks one ticket per draft.
- **Cost.** One new message. The quorum leaves up to `log2 n` times 250 ms later if the better proposers fail. [The design](../design/late-endorsers.md) has the figures. The delay of 7 s itself was not reproduced.
- **Tests.** `late_endorser_causes_no_download_and_few_broadcasts_of_the_quorum` failed without the fix, on its downloads. The last four tests of `endorsement/tests.rs` ran only with it.
