# Review of the speed changes to ceremonies, pacing, seals and downloads

A tester that wrote none of them read the changes from 68e770c7 to 73d09a16. It found no lost share or bundle, late erasure, stopped ceremony or false report, and [one needless fallback](../bugs/healthy-refresh-falls-back.md).

## Tried

| what | result |
| --- | --- |
| Real processes, 64 to 65 members: four refreshes of 9 to 20 wiped members and four handoffs, with pauses, packet loss, power losses and a partition | every member got its share and became ready |
| Real processes, 33 of 100 absent: the endorsement files of six running members deleted | all bundles restored in 40 s; the absent ones derived in 8 s; the next handoff deleted every bundle and old secret |
| The model simulator, patched so that small committees reach the new code: always aggregated and divided, scrub slices of 2 kB, pacing from rank 1, one ticket per pass | 600 seeds each of `handoff`, `key` and `disk-losses` passed |
| The same with dishonest members that never object | 300 seeds of `handoff` passed, and 60 with mostly 13 to 19 members |

The unpatched simulator never has a second slice, and its dishonest members object honestly. Seals, reports and the chained sums were only read, apart from what those seeds check.

## Changed tests

| test | verdict |
| --- | --- |
| `unfinished_refresh_does_not_prevent_a_handoff`, `check_seal_from_one_copy` | As strict. They search seeds only for a precondition, and a failed assertion ends the search. |
| `assert_handoff_despite_damage` | As strict: the damaged handoff and all earlier ones must succeed. |
| `member_outside_every_bitmap_…` | The scores are as strict. The witness count is now a range that follows from the shuffle. |
| `start_without_the_highest_record_…`, `repair_after_a_change_of_route_…`, `member_of_a_quorum_skips_…` | Stricter. |
| The proposer's tests that now get an objection; the downloader's that now have responsive peers | As strict. New assertions cover the former inputs. |
| `downloads_that_start_late_…` | **Weaker**: 300 to 490 s instead of 380 to 410, since the catch-up rule was deleted. |
| `short_lead_exceeds_its_rate_only_when_late`; the tests of the new lag, the deadline's delay and the braked upload | Deleted with their rules. A late handoff no longer exceeds 2.4 MB/s, and nothing tests a late one's rate. |
| `baseline_follows_a_higher_latency_only_outside_a_ceremony` | Deleted with its module. `Speedup` has the same rule, but no test of a baseline that rises outside a ceremony. |

## Leads, from reading only

- Once the window of the early registrations has closed, nobody asks for one. A receiver that starts between then and the lead, and whose chain node lacks the roster, then gets its share under its identity's key.
- The pause after a batch of proofs is three times the job's elapsed time, including its wait in the queue and a stopped process. It applies while finality lags, and while any dealer's new dealing is being downloaded.
- Completions that wait for their verdict fill the download window, and so can delay the dealings to which they yield.

The first lead [was a bug](../bugs/new-late-receiver-never-registers.md). The last did not reproduce: an instrumented simulator counted no dealing that waited only for such completions, in two busy handoffs of 66 and 120 members,
`small-handoff`, 30 seeds of `overload` and 100 of `handoff`. Exempting dealings from that backlog changed no figure of the two handoffs, so it was left out. It needs four seconds of downloads that await verification, which 400 members on slow processors may still reach.
