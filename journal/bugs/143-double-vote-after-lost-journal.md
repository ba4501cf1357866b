# The wait after a lost journal allowed a double vote

- **Found by** a model testing restarts, on processes.
- **Symptom.** An operator followed "After a lost journal" in a backlog, and a peer stored `double_vote` evidence against the honest member.
- **Cause.** The lost process voted up to `pipeline_depth` above its own final height, and the runbook counted from another node's, which can trail by any distance.
- **Fix.** A node without a journal treats the heights of its window like abandoned reservations (S17): it abstains in views 0 and 1, until S15 excludes
  a lost vote. The heights are in the existing `Reservations` record, so a second restart keeps them, and no format changes. The head of the log is treated
  likewise, in memory. The runbook's wait remains for an old journal and for later views, and now counts from the chain's newest block, which bounds every vote.
- **Rejected.** Abstaining after every start, which would cover old journals too: with exactly `q` members, each restart would send 16 heights to view 2.
  Abstaining in all views: finality could then wait forever for a member that waits for finality.
- **Cost.** If the quorum needs a member without a journal, its first `pipeline_depth` heights are decided in view 2. After a lost disk it has no share, so `q` others must run anyway.
- **Tests.** `wiped_member_casts_no_second_vote_in_view_0`. The process test that expected evidence after a lost journal now expects none, and gets its evidence from an old journal.
