# Second reading: the tests of 7228d792~8..c6fc7c09, and 3ce611a6

By reading, unless stated. No fix was removed to see its test fail.

| commit | test | verdict |
| --- | --- | --- |
| 7228d792 | `refresh_that_cannot_end_defers_no_carry_over` became `…_only_for_a_limited_time_and_an_unready_member` | **Looser.** It allowed 2 s, and now requires 2 to 5 s, as in 0.4.0. The expected failure beside it has another trigger. The stricter form is back as an expected failure; it pauses for 3.9 s. |
| 7228d792 | `members_that_lose_their_disks_in_turn_…` became `f_members_…`, with 13 members for 4 | As strict for `f` losses: the quorum needs every repaired member. It no longer requires a repair of **all** members in turn. That is a withdrawn behavior, and `member_beyond_f_losses_…` is its expected failure. |
| 7228d792 | `leaver_joiner_and_staying_member_…`, with 7 members for 4 | As strict. The assertions are unchanged, and each sharing has exactly `f` losses. |
| 7228d792 | `refresh_supersedes_the_repaired_share_…`, and the unit test of who helps | Stricter: each keeps its case, and adds one. |
| 7228d792 | `at_most_f_members_…`, `share_beyond_f_losses_…`, `loss_beyond_f_…` | New. `lose_more_than_f_disks` asserts that the epoch has not ended, so a handoff cannot satisfy them. |
| bebf98b8 | `member_whose_refresh_does_not_end_…` | New. It bounds the repair from both sides, and excludes a refresh. |
| cfaae6f9 | `weak_quorum_of_upgraded_members_…` | New. Its second height is the case that the fix adds. |
| acf8bae3 | Two repairs of sealed records | As strict as the deleted expected failures were about the end of a repair. They accept any variant; `pelagic-history` compares the bytes. Their limit is an hour, so they show no latency. |
| 2d012a81 | `validator_withholds_a_substitute_…` | New. Any error would count as withheld, but the same server has just served height 2. `create_sealed_network` was only split. |
| 02cf78e4 | `migration_carries_on_…` | Stricter: five files for one. |
| 5268a942, 64763066, 3dc245ba, 224d765a | Five expected failures | New. Each expects the message of its last assertion, so a failed set-up does not pass for it. The search of 224d765a has a passing control. |
| 3ce611a6 | `receiver_without_the_roster_…` | New. It requires a fresh key of every receiver, for a joiner and a member. The changes to the unit tests of `repairs.rs` are formatting. |

## Second reading: the restored checks, and the last changed tests

By a model that wrote none of them, and by reading only. No check became weaker than its purpose allows.

| commit | test | verdict |
| --- | --- | --- |
| 8c7fa6c0 | The fuzz target `evidence` | The old check was wrong: it counted the allocations of its own fixture as those of the first decoding. The limit and the assertion are unchanged. The other targets are new. |
| 46010cea | The testbed's forks and P1 | As strict. With the default of two sides, the feed and the set of submitted blocks are the same. With three, the checker accepts exactly the three that are fed. |
| 46010cea | The census, and `random-faults.toml` | Stricter: each listed height must be in the raw files, 20% of the heights fork instead of 2%, and every server has a stream. That stream is not timed. |
| 0acbdb44 | `filters.test.ts` | As strict: a helper was extracted. The new `todo` test accepts any failure, also one of its set-up. |
| 0acbdb44, 76342268 | Five expected failures in Rust | New. Each expects the message of its last assertion. The quorum now needs the slow disk, with the same limit. The relay's test shows only that a second relay lags, so a fix for real snapshots need not make it pass. |
| aa3b83ec | Two drains at 50%, two bursts and the carry-over | As strict: the same seeds, loads and limits, in shared functions. |
| aa3b83ec | `reconnections_repeat_only_…` | Stricter: requested copies count, and over 6 connections must stall in every seed instead of one. |
| aa3b83ec | Seven expected failures | New. Those that search seeds pass at the first late one, so they would not show that more seeds fail. |
| dbb1df5d | `check-mutations`, and the attacks | Stricter. Each directed test stays beside its search. `overload` and `EquivocatingDealings` draw and send as before, and no seed changes its attack. |
| c2b09b33 | `helpers_that_forge_or_withhold_…` | Stricter: both old cases, since `confirms_record` has no effect on a forger, and one more. |
| c2b09b33 | `repair_record_needs_no_wrapping_key_…` | Stricter: one more assertion. The expected failure of a return is new. |
| b08f3a7d | `dishonest_member_is_proved_offline` | As strict. The proof in UTF-8 with a byte order mark moved to `unbound.json`, which must verify too. Plain UTF-8 remains in the test's last step. |
| b08f3a7d | `verify_reads_every_form_…` | Stricter: one more form. |
| 331fe67b | The mutation `an unreadable last block is written in part` | As strict. It accepts a second call site, but now requires `EIO`, and the tests must still pass without the mutation. It no longer shows that the tests reach that write at an open. |

## Second reading: the last two fixes, and the seed search

By a model that wrote none of them. It found no bug. The fixes ran on processes, with four validators and 60 heights per epoch.

| commit | question | verdict |
| --- | --- | --- |
| 1dd0c9b0 | Does `host` erase a joiner's file on a first start, or after a crash? | No. It syncs `state.json` before it writes `anchor.json`. Every joiner kept its file through 240 kills in 4 runs, and on a host that started after the genesis. An operator who adds `anchor.json` before a first start does cause the erasure; step 3 of deployment.md does not do that. |
| 1dd0c9b0 | Does a joiner lose anything without the file? | Not in 9 runs: each was seated in its planned epoch, also with exactly a quorum, and when no joiner had the file. The histories had at most 240 heights, so the catch-up was short. |
| 1dd0c9b0 | Does a restored member vote twice? | A joiner whose host is also killed 12 times while it starts: in 0 of 3 runs, and in 3 of 3 before. A founder: in 0 of 4. In 90 further kills, `state.json` never preceded the erasure. |
| 0a68a751 | Does a relay serve another variant? | Not in 13 cases of damaged duplicates, digests and records, nor in 201 random power losses. The build before it fails the case of a forged CRC-32 without digests. |
| 76bfa8de | The simulator's `storage` check | As strict as H9 allows; the old check was wrong. Reads are still compared exactly, and the only new outcome is a byte-exact record that a crash dropped from that disk. As before, it would not notice a history that ignores its duplicates. Seed 9100295 passes. |
| 50eb720d | `has_symptom` | As strict, but it **adds no coverage**, despite its title. `list_behaviors` omits `AlternatingDealings`, so no test reaches that arm, which would not tell it from `EquivocatingDealings` either. Only a simulator attack runs that dealer. |
| e750e6d6 | Seed 9102635 | Right. In the model build's trace, the same file is written again five times, each 40 to 50 ms after a new pending roster. `start_resubmission` is the only source of a growing list, and runs once. The simulator's input is still wrong, so a later search can fail like this again. |
