# How often the directed tests fail on other seeds

The method is that of [0.4.0](failure-rates-0.4.md), on a shared machine, for all four test binaries except `overload::`, `short_rounds::` and `seeds::`. Each test got 12 runs, or
as many as fit in 4 to 6 s, so a rate below 10% often goes unseen, and a slow test had one or two runs.

| code | tests | runs | tests that failed | sum of their rates |
| --- | --- | --- | --- | --- |
| 1b612d02, with the first fixes to `backlogs::` and `repair::` | 423 | 4,344 | 29 | 5.2 |
| d3ed2443 | 438 | 3,667 | 8 | 3.8 |

Five of those eight were then fixed in c821bae9, and passed 8 to 17 runs each. The other three are in the last table.

## Faults of the product

| test | before | after | cause |
| --- | --- | --- | --- |
| `restart_within_a_burst_…` | 5 of 8 | 0 of 12 | [a restarted collector](../bugs/152-restarted-collector-without-lease.md) |
| `reconnection_repeats_a_whole_backlog_…` | 20 of 100 | 0 of 40 | the first page there, and a retry at the second height |
| `burst_of_40_blocks_…` | 44 of 100 | 0 of 139 | [variants in a burst](../bugs/burst-hides-distant-voters.md), and see below |
| `collector_that_was_replaced_…` | 13 of 36 | 0 of 9 | [needless collectors](../bugs/needless-collectors-stay.md), and see below |
| `witness_that_answers_only_the_reviewers_…` | 3 of 12 | 0 of 60 | [an ignored proposal](../bugs/replaced-seal-proposal-is-ignored.md) |
| `proposer_that_selects_the_worst_tallies_…` | 6 of 42 | 0 of 36 | [a false rival](../bugs/omitted-tallies-delay-next-proposer.md); the preceding fix exposed it |

## Faults of the tests

Each replacement with a mutation in the last column failed under it, on every seed tried unless stated.

| test | what it wrongly assumed | now | mutation |
| --- | --- | --- | --- |
| `burst_of_40_blocks_…` | Three collectors per step and one outcome. That is 156 messages, before any late vote, lease or copy for the farthest region. Its single block included 108 lease renewals. | Each signature goes once, and only to standing collectors. The outcomes are bounded by the actual collectors. | witnesses in a lag; outcomes to all |
| `restarted_member_votes_only_…` | The other member is not the leader, and no height is reserved. | It picks another, and counts any signature. | a first depth of 2 |
| `long_round_trips_…` | Four round trips for the heights that C9 holds until the first is final. | Six for those, and four afterward. | a depth of 5 |
| `collectors_repair_a_lost_…` | A distant collector is faster than the member's own timeout. | That member may time out once, but its retry is dropped. | no request; no preceding outcome |
| `collector_that_was_replaced_…` | The first stall causes a replacement. | It stalls until one does, and requires at most one collector per region. | no resignation |
| `pausing_each_announced_collector_…` | 2 s between final heights, which includes the wait for the block. | 2 s from each block, pending ones too. | no reserves (5 of 6) |
| `each_region_combines_…` | Each region has its collectors 5 s after the crashes. | It waits 15 s, and crashes fixed members. | no exact quorum |
| `member_gets_an_outcome_…` | No trial runs at height 13, and eight members are no targets. | Height 23, and every member that is neither a target nor in the farthest region. | outcomes to all |
| `lost_vote_of_an_exact_quorum_…` | The genesis has no view change. | It counts from the genesis's end. | no repeated vote |
| `corrections::`, and `…_signs_no_second_block…` of `corruption::` and `turnover::` | The leader's vote is a message. | The dishonest member announces a lease. | |
| `signers_accept_one_committee_…`, `sources_that_sign_…` | The observed member is no collector. | It awaits the retry, or picks another. | |
| `member_outside_every_bitmap_…`, `participation_counts_a_block_…` | Each member is a witness often enough. | It counts the witnesses, or waits for 16 samples. | |
| `returns::`, `turnover::` | A leaver's first polls reach a running peer. | They wait for its retirement. | |
| `endorser_of_an_abandoned_open_…` | A reservation has ended 50 ms before it does. | It waits one more round. | |
| `reviewers_serve_…`, `unfinished_refresh_…`, `completion_that_is_deleted_…` | One seed or handoff yields the set-up. | They try further ones. | |
| `heights_are_timely_in_three_regions` | The measurement starts at an exact height. | It measures from the final one. | |
| two expected failures, of a lost seal and a lost record | No cache or journal has a copy. | They restart the joiners, or lose older heights. | |
| the checker's seals | 120 s, although G4 may wait for the report timeout. | Both. | |
| the checker's R4 | No test lasts for many turns of a report. | One more job per 40 s by which a test advances a clock. | |

## Still fragile

| test | failed runs | cause |
| --- | --- | --- |
| `corrected_blocks_change_their_views_together` | 2 of 12, and none of 100 in 0.4.0 | The product: 2.05 s. One member opens the ninth height only after the correction, and the notices about a lower height's view 1 hold its view 0 (C12). Ending that hold above a view change was not tried, since it may sustain a slow signer's view changes. |
| `late_height_takes_no_more_packets_…` | 1 of 2, its own seed | 284 packets for 283. Not traced. |
| `corrected_blocks_are_timely_between_regions`, `wiped_members_get_shares_…`, `start_without_the_highest_record_…` | 3 of 12, 1 of 3, 2 of 30 | Expected failures that did not occur. |
| `unserved_bundles::` | 1 of 12 at first | A restarted endorser also fetches the bundle of a member whose inventory has not arrived. |
| `views::failing_proposers_…`, `views::late_locks_…` | 1 of 3 and 1 of 4 at first | Not traced. |

## Seeds

Mixed seed 1461 and overload seed 32 pass on 68e770c7, so their failures were not traced. Mixed seeds 2,000 to 4,999 pass on 821ba703. On c821bae9, four of seeds 0 to 1,999 fail P6: 564, 1089, 1394
and 1904, each with a collector that falsely says that it lacks signatures. Since one draw checks a notice, they pass, and so do the `latency` attack's seeds 0 to 2,999. About 0.4% of the overload seeds
[fail](../design/overload-seeds-at-75-percent.md), and `check-mutations` has 117 of them, so a change of all schedules breaks it about once in three times.
