# How often the directed overload tests of 0.4.0 fail on other seeds

The code is 8ce4db71, in the model build, whose schedules differ from those of the real cryptography:

```sh
testing/pelagic-simulator/scripts/measure-failure-rates --seconds 100 \
    overload:: backlogs:: forks:: short_rounds:: repair:: pipelined_views:: reserves:: deadlocks::
```

A *run* is a whole test, with 1,000 times its number added to every seed. Each test got 100 runs, or as many as fit in 100 s on one core of a shared machine. Most of
those with few runs loop over 3 to 40 seeds. An expected failure counts as failed if it does not occur, which never happened.

18 of 69 tests failed at least once. Their rates add up to 3.5, so **a change that redraws every schedule breaks about three tests by chance.** Any other message
or job in the genesis does that.

| test | failed runs | the first of them |
| --- | --- | --- |
| `backlogs::restart_within_a_burst_drains_within_the_latency_limit_under_jitter` | 5 of 8 | 0, 2, 4, 6, 7 |
| `backlogs::burst_of_40_blocks_in_three_regions_drains_within_the_latency_limit_with_fewer_messages` | 44 of 100 | 1, 2, 4, 5, 12 |
| `repair::collector_that_was_replaced_during_a_stall_leaves_one_in_its_region` | 13 of 36 | 1, 3, 4, 5, 8 |
| `repair::collectors_that_falsely_wait_and_serve_only_the_ranked_ones_cause_a_bounded_delay` | 5 of 17 | 2, 7, 8, 11, 15 |
| `overload::ceremonies_on_the_slowest_links_keep_finality_within_its_limit` | 2 of 7 | 2, 4 |
| `backlogs::restarted_member_votes_only_at_the_first_height_of_a_backlog` | 25 of 100 | 4, 7, 11, 12, 21 |
| `short_rounds::throughput_does_not_fall_as_the_overload_grows` | 1 of 4 | 1 |
| `backlogs::reconnection_repeats_a_whole_backlog_under_jitter` | 20 of 100 | 0, 10, 16, 17, 22 |
| `backlogs::long_round_trips_and_short_rounds_grow_no_backlog` | 15 of 100 | 2, 4, 10, 13, 19 |
| `overload::backlog_drains_beside_ceremonies_on_the_slowest_links` | 5 of 37 | 0, 5, 15, 18, 33 |
| `overload::genesis_on_saturated_links_downloads_each_dealing_once_and_needs_no_encryption` | 1 of 10 | 5 |
| `reserves::pausing_each_announced_collector_keeps_finality_within_its_limit` | 3 of 32 | 7, 14, 21 |
| `repair::collectors_repair_a_lost_signature_or_outcome_without_a_timeout` | 6 of 77 | 3, 4, 6, 30, 34 |
| `overload::reconnections_repeat_only_the_lowest_heights_of_a_backlog_under_overload` | 5 of 70 | 11, 38, 44, 57, 64 |
| `overload::backlog_drains_after_a_restart_of_all_behind_full_queues` | 1 of 24 | 21 |
| `overload::backlog_drains_after_a_restart_of_an_exact_quorum_on_lossy_links` | 4 of 100 | 10, 15, 50, 81 |
| `overload::small_repair_is_timely_after_a_handoff_and_a_change_of_route` | 3 of 100 | 31, 39, 59 |
| `overload::backlog_drains_if_the_quorum_needs_one_member_with_a_half_full_link` | 1 of 100 | 41 |

By their messages, these are late heights or backlogs, and so faults of the product: every row of `overload::` but the genesis and `reconnections_…`, `restart_within_a_burst_…`,
`long_round_trips_…`, `collectors_that_falsely_wait_…`, `pausing_each_announced_collector_…`, `throughput_…`, and some runs of `reconnection_repeats_…`. The others compare counts
of messages or collectors. None was traced.

31 tests passed 100 runs. These passed fewer:

| test | runs |
| --- | --- |
| `backlogs::burst_drains_while_silent_collectors_hold_every_lease` | 28 |
| `forks::backlog_in_which_every_round_forked_drains_faster_than_it_grows` | 73 |
| `overload::backlog_drains_after_a_restart_of_all_on_shared_lossy_links` | 22 |
| `overload::backlog_drains_if_the_quorum_needs_one_member_with_a_link_at_75_percent` | 80 |
| `overload::backlog_drains_if_votes_wait_in_queues_until_their_view_expires` | 54 |
| `overload::batched_blocks_prevent_no_handoff_after_a_change_of_route` | 24 |
| `overload::batched_blocks_prevent_no_handoff_under_jitter` | 16 |
| `overload::first_handoff_on_links_with_little_spare_capacity_keeps_finality_within_its_limit` | 2 |
| `overload::handoff_on_slow_links_ends_and_keeps_finality_within_its_limit` | 75 |
| `overload::handoff_on_the_slowest_links_ends_within_a_lead_of_100_seconds` | 57 |
| `overload::handoffs_after_a_restart_on_processors_at_75_percent_keep_finality_within_its_limit` | 53 |
| `overload::handoffs_that_the_links_cannot_carry_keep_finality_within_its_limit` | 38 |
| `overload::links_with_little_spare_capacity_keep_finality_within_its_limit` | 72 |
| `overload::long_stall_does_not_slow_the_catch_up_that_ends_it` | 11 |
| `repair::member_that_gets_no_outcome_retries_within_its_budgets` | 78 |
| `repair::stalled_signer_causes_few_retries_and_less_than_twice_the_traffic` | 21 |
| `short_rounds::backlog_of_a_minute_of_100_ms_rounds_is_final_in_10_s` | 15 |
| `short_rounds::exact_quorum_keeps_up_with_20_ms_rounds` | 30 |
| `short_rounds::forks_are_timely_at_100_ms_rounds` | 75 |
| `short_rounds::height_of_a_backlog_takes_under_a_third_of_the_usual_packets` | 13 |
