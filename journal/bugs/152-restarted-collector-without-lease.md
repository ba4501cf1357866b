# 152: a restarted collector repaired nothing, and was not replaced

**Found** by tracing `restart_within_a_burst_…`, which failed in 5 of 8 runs of 40 seeds, and `reconnection_repeats_a_whole_backlog_…`. There were three causes.

- **The lease.** A collector forgets its lease at a restart, but its members keep it for up to 24 s. If `f + 1` named it, it combined as a proxy, which announces nothing. It thus delivered
  enough not to be replaced, and asked for no missing signature (C12). Six heights then took 350 ms each. It now announces a lease if `f + 1` members name it first.
- **The first page.** A new process asked one random member for its missing heights, before any had answered a probe. With a third down, that cost a timeout of 430 ms in every third start. It now
  asks three, or one that has answered.

- **The outcomes.** A crash loses the copies that have not left. The restarted collector had those outcomes in its journal, but answered neither a repeated signature nor a request for them, so each
  height needed its own retry. It now passes them on as if it had just made them.

With the first two, and the first change to the retries of a lag, the two tests passed 11 and 40 runs. After the budget for retries, the former failed 2 of 2 runs, and with the third fix passed 12. The page alone lowered the second one's late runs from 6 to 1 of 100.

**Tests.** `restarted_collector_sends_the_outcomes_in_its_journal`, `collector_that_restarts_within_its_lease_announces_another`, `prefers_the_responsive_peers_at_first_…`.
