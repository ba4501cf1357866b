# Review of the tests that changed since 68e770c7

The reviewer wrote none of the changes. [The failure rates](../measurements/failure-rates-0.5.md) have the authors' reasons; this entry supersedes their table where the two differ.
Rates are from `measure-failure-rates` in the model build of eed7bbef, on a shared machine. The reviewer ran no mutation: the mutations in that table still apply, since no
assertion that they trip was removed, except in `collectors_repair_…`, which is the original again.

## Looser, and now restored or tightened

| test | the original on eed7bbef | now |
| --- | --- | --- |
| `collectors_repair_a_lost_…` allowed a timeout | 0 of 52 runs fail | The original: no timeout. |
| The checker gave a seal the report timeout beyond 120 s | No seal is late in mixed seeds 0 to about 1,400, in 400 of `disk-losses`, or in over 100 of `overload` | The original 120 s. G4 can take up to 24 s of that in these seeds. |
| `reconnections_repeat_only_…` needed votes above the lowest heights in one seed of four | 0 of 8 | Four seeds must show them. A seed without any is checked as well, and the next one is added. The original failed for half an hour of commits only because seed 0 had none. |
| `member_gets_an_outcome_…` required exactly three copies at four members | 1 of 20, its own seed: up to nine copies at height 13 | Eight members again, beside the new check: 0 of 50. Height 23 stays, since C15's trials add collectors before it. |
| `long_round_trips_…` allowed six round trips from the start | 4 of 21, always height 5, after 4.0 to 4.7 | C9 holds height 5 until the first is final, so four is not guaranteed. Heights 1 to 4 have four again. The next ones have four plus that wait: five at 500 ms rounds, and six at 50 ms. 0 of 70; five for both fails 4 of 70, at 5.1. |
| `burst_of_40_…` bounded neither the collectors nor the other kinds of message | 9 of 22, with 164 to 166 messages for 156 | Three collectors per step need 108 signatures and 48 outcomes, which is all of the 156, and C3 adds up to 12 copies for the farthest region. The limit is that 168, beside the structural checks, and the ratio of 0.6 is back. 2 of 70, see below. |
| R4 allowed 15 further jobs per clock jump of the fuzz test, whatever they were | It failed with 57 jobs for 56 on 8e09fb74 | A report is no work of a ceremony, and G1 rebuilds it. The allowance is now also at most two jobs per proposal with a report that the node has sent. 0 of 31. |
| `downloads_that_start_late_…` accepted 300 to 490 s | The catch-up of B2 is deleted: they end after 303 and 420 s | A window of 30 s for each, as wide as the original. A late start now delays the end by nearly as much. |
| `goes_no_faster_…` accepted 64 to 75 kB/s for 64 to 70 | B2 changed, and it is 71 | 68 to 74, as wide as the original. |

`burst_of_40_…` shows one small fault of the product: in run 23, a fourth collector of the votes has a lease, and a height takes 185 messages. An expected failure would need
about 300 seeds, so it has none. In run 38 the ratio fails because the single block is cheap (136 and 224 messages).

## Replaced, and as strict about the real property

| test | the original on eed7bbef | verdict |
| --- | --- | --- |
| `pausing_each_announced_collector_…` | 2 of 21: 2.02 and 2.04 s between final heights, at latencies of 1.74 and 1.95 s | The interval includes the wait for the next block, which P6 excludes. The replacement also times the pending heights: 0 of 21. Its margin is small. |
| `each_region_combines_…` | 2 of 26, at 509 and 513 ms | C11 sets no time by which a region has its collectors. It waits 15 s for 5, and applies the same limit to the maximum. |
| `restarted_member_votes_only_…` | 5 of 30 | The same heights, and timeouts count too. |
| `signers_accept_one_committee_…` | 2 of 17 | A longer observation makes the refusals stricter. |
| `lost_vote_of_an_exact_quorum_…` | 2 of 22 | It still allows no view change after the genesis. |
| `sources_that_sign_…` | 1 of 10, without any timeout | Only the victim differs. |
| `member_outside_every_bitmap_…` | 2 of 9 | The count follows from the shuffle. |
| `collector_that_was_replaced_…` | 0 of 5 | One collector per region is stricter than three in all. |

## Judged by reading

- Only the set-up changed in `corrections::`, `corruption::`, the coalitions' attacker, `reviewers_serve_…`, `unfinished_refresh_…`, `parts::`, `participation_counts_a_block_…`,
  `endorser_of_an_abandoned_open_…`, `regions.rs`, and the expected failures of a lost seal and a lost record.
- The attacker's new lease ended after 24 s of a 60 s attack, which this reviewer missed. f0d22376 renews it.
- `returns::` and `turnover::` wait for a leaver's retirement, which they required at once. That is looser in time, but a leaver polls random peers, and no promise sets a time.
- The 15 s twin of `repair_after_a_change_of_route_…` is implied by that test, which now passes with 2 s.
- The two downloader tests keep their assertions, with peers that have answered a probe. Without any, B5 now asks three peers, which `sources.rs` tests.
- The rules of the deleted pacing tests are gone from B2, B3 and B6: the lag brake, the deadline's delay, the rate above 2.4 MB/s and the braked upload. The baseline's test moved to `speedup.rs`.
- The tests of `Budget`, `CommitTimer`, the inventory and the datagrams' copies and fallback follow changed rules, and assert exact values as before.
- "Measure the usual load of lossy links with its second copies" restores the condition of 68e770c7, where every lossy path had them. Drops in a queue now cause copies too, which adds load.
- The model of TCP has a reordering window, as Linux does, so it retransmits less under jitter. That is an easier network. Tickets now cost processor time, and `Secrets` jobs always have their own queue.
- The checker counts a stored lock of a block above view 1 as no decision, since it may be a commit (S4). A partial signature that is sent still counts, and a commit in an early view is a new violation.

## Expected failures

The table in `docs/testing.md` still named `repair_after_a_change_of_route_…`, which passes, and lacked `wiped_members_get_shares_beside_a_slow_host_…`.

## Later changes, which no second reviewer has checked

- `check-mutations` runs seed 1733 as an [expected failure](../design/overload-seeds-at-75-percent.md).
- Both mutations of S19 also disable the refusal of omitted tallies, which rejects the same proposals and hid them. The checker reports both.
- The test of the dial order [uses up the gate's burst first](../bugs/restarted-peer-waits-behind-dead-ones.md).
