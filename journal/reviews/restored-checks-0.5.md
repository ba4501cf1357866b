# The loosened checks, restored

Each original was run on other seeds, with `measure-failure-rates` in the model build, unless stated. The model's tickets differ from the real ones, so two originals that passed there failed in the real build.
A second reviewer has [checked the replacements](0.5-load-control.md).

## Changed since 68e770c7

| test | verdict | evidence |
| --- | --- | --- |
| `unfinished_refresh_…` | **Product fixed**; seed 1 again | [A proposer preferred its own draft](../bugs/own-draft-delays-a-better-one.md). |
| The leavers of `turnover::` and `returns::` | **Replaced**: retired 3 s after the later of the height and the seal, instead of within 1,200 s | The original failed 3 of 24. In the traced run, the leaver had erased its keys at once, but M6 makes it send its tally until the seal, which an absent member delayed. The comment that blamed its polls was a wrong guess: faster polls changed nothing. Now 0 of 40. |
| `burst_of_40_…` | **Product fixed**, and 156 **restored** in a new test of settled collectors | [Second copies](../bugs/farthest-region-gets-two-copies.md) at every height. The old test keeps 168. It starts at height 4, where members still name the main collector, and 156 leaves no room for C5's announcements. It fails 3 of 60. |
| `long_round_trips_…` | **Restored as an expected failure**, beside the passing form | [Three fixes failed](../bugs/first-heights-wait-for-the-first.md). |
| `pausing_each_announced_collector_…` | **Restored**, and it still times the pending heights | It passes on its seeds. The interval exceeded 2 s in 1 of 11 runs, at 2.04 s, so a change of schedules can break it. |
| R4's job limit | **Replaced**, as it was | In a failing run of the original, 41 or more of the 57 jobs were those of a report, over 1,630 s of a jumping clock. They recur by G1, so no constant bounds them. The allowance for that time is 40, and 0 in every other test. |
| `each_region_combines_…`, the cold start with forks | **Restored as an expected failure**; the median of seven seeds keeps the limit, as does the settled form | 3 of 36 seeds fail in the real build, with 507 to 553 ms. In both traces, a region with one or two members left got a collector 6 or 10 s after the crashes (C11). No fix was tried. |
| `downloads_that_start_late_…` | **Product fixed**; 380 to 410 s again | [The catch-up](../bugs/late-downloads-do-not-catch-up.md). A punctual start ends at second 303, by the plan's new fraction. |
| `slow_signers::` above 24 members | **Replaced**: each also runs with 31 | With fewer than `f + 1` ranked collectors, a true notice looks like a lie, so "no draw" is wrong there. The tests require exactly one draw, one retry per member, and none by a member without a share. A late height took 396, 387 and 390 packets for 395, 407 and 408, so that test compares the means. |
| The unit tests of d25c4d18 and 4d653bd6 | Each **fails without its fix** | 1,353 ms for 1,705; a queue at 620 ms. |
| `corrected_blocks_change_…` | **Product fixed**; 24 seeds | [A notice held a view](../bugs/notice-holds-a-view-above-a-fork.md). |

## Changed since 0.3.0

| test | verdict | evidence |
| --- | --- | --- |
| `reconnection_repeats_a_whole_…` | **Restored**: every member again repeats its higher votes, now to the leader | 0 of 60. |
| `restart_within_a_burst_…`, `genesis_on_saturated_links_…`, `throughput_does_not_fall_…` | Unchanged | None failed, but in only 2, 4 and 2 runs of their several seeds. |
| S10 in the checker | **Replaced**, as it was, with a new mutation | [A collector holds the receipt before it sends it](../bugs/seeds-before-0.4.md). An erasure at the certificate, one step earlier, is reported in seed 1. The corrections of S5 and R4 still have no directed test. |
| The mutation "a timeout quorum releases a lock" | **Restored** to a seed search | Seven of the first 1,842 seeds find it. |
| "a second acknowledgement", "a lost registration", "acknowledged sub-shares" | **Not restored** | Searches of 170 s on about one core found none. Their directed tests stay. |
| `absence-and-disk-loss.toml` | **Restored** to 7 s, with a known issue | One run with 13 members, beside builds: a backlog of 5.6 s, and then 2,095 ms for a height that 15 s had excused. 27 heights changed their views, and 26 on 40b342d6 in a shorter form; the cause is not traced. Seven shorter runs on shared cores took 4 to 18 s, in the order of their load. 400 members were not run; 0.3.0 took 11 s there. |
| `long/random-faults.toml` | **Partly restored**, by `three_way_forks.rs` in CI | That has three-way forks, a stream on every validator through crashes, and a raw search of the disks. The scenario is unchanged, and no test times the streams of every server. |
| `late_responses_…` with 7 members | **Replaced**, as it was | Restored, it failed in the real build by 0.2 s. A busy dealer had refused a completion, and the retry drew a silent member (B5), as it can in the baseline. Twelve seeds take 2.6 to 4.1 s without late responses, and 3.0 to 4.2 s with them. The means are 3.39 and 3.74 s. |
| The ratio of 0.5 in `burst_of_40_…` | **Replaced**, as it was | On 0.3.0 it fails 3 of 24, and allows 280 messages. The limit is now 168. |
| `backlog_in_which_every_round_forked_…` | **Replaced**, as it was | On 0.3.0 the exact hash fails 6 of 24. V2 lets either sibling win. |
| `restarted_member_learns_the_group_key_…` | **Restored** | 0 of 13. |
| The founder that missed the genesis and an upgrade | **Restored as an expected failure** | It is a known issue. |
| `validator_refuses_secrets_…` | Already restored | Mode 0640 is refused. |
| `failing_proposers_…` | Stricter than in 0.3.0 | Seeds 0 to 9 must pass, and the expected failure searches later ones. |
| The missed votes in `health.rs` | Unchanged, by reading | 0.3.0 had no such test, and the metric now counts only the heights that the node collected. |
| `peer_claims_bounded_memory_…` | **Replaced** | 4 KiB per peer [dropped a backlog](../design/compression.md). A new test bounds all peers together by 53 MB. |
| The provider's RPC timeout, `member_with_corrupt_public_blobs_…` | As strict, by reading | Each changes only the set-up. A fixed member need not be an endorser. |
| The external scripts | Not checked | They are no part of the project. |

## The README's `cargo test`

The stage `test_readme` runs it, in a build of its own, with four threads. Its 1,453 tests passed in 403 s on three cores, after a build of 800 core-seconds. It waits for no other stage, and replaces a `cargo check`.
The whole CI was not timed with it.
