# Checks that had been weakened after failing runs

**Problem.** A model that compared the tests with their history listed these five as weaker.

| check | now | result |
| --- | --- | --- |
| The overload seeds added 0.5 Mbit/s per member before their latency check | Per link again | None of seeds 0 to 299 fails it. Seed 44 fails the earlier drain check. |
| One fork with late locks had lost its dishonest proposer | `late_locks_do_not_delay_one_fork_beyond_the_latency_limit` is back | Expected to fail: the coalition can win the election. |
| A lost view excused four late rounds | `late_locks_in_every_third_round_keep_rounds_timely_despite_lost_views` allows 1 of 120 | Expected to fail for the same reason. |
| R4's item size would miss a doubled download | The former size is below one encryption, so it cannot return. Without loss or dishonest members, second copies are limited to one item or half of the distinct bytes. | 1,500 seeds pass. Runs with loss or dishonest members keep only the wide bound. |
| `blocked-datagrams` spared one validator | It targets all again | p99 is 970 ms. With every validator a fault's target, subscribers could follow paused ones, which gave 3,672 ms. Lost datagrams no longer count in that choice. |

## Checks that later fixes changed

A model that wrote none of those fixes read them. The mutations and seeds used the model arithmetic.

| check | now | result |
| --- | --- | --- |
| The chain API's `sealed` had become a unit test of `has_first_staker` | A process test again, which includes an altered copy | It passes. |
| Tests that ended with `wait_until_repaired` required no restoration | They require one within 17 more heights | All fail if `UnseenVotes` never ends. Where a fault follows, the shorter wait is the stricter one, and stays. |
| The test of a rolled-back joiner no longer saw `OpenRegistration` | `joiner_that_starts_during_the_lead_awaits_the_open_although_nobody_has_a_key` | Of 43 related tests, only it fails if joiners are exempt. |
| The mutation of a lost registration disables three defenses | Unchanged: with only the first disabled, 600 `disk-losses` seeds pass | Disabled singly, they fail 2, 3 and 4 tests in `safety/`. |
| The simulated operator restarted a stopped leaver whose lost key a roster named | In `disk-losses`, that fails the seed | Seeds 0 to 399 pass. Seed 40 fails if `MissingInitialKey` is ignored. |
| The backfill's expected failure had 20 years, far above the known limit | 8 years | Expected to fail. |
| An empty relay was ready before a silent upstream's timeout | Not restorable: [its wait of 10 s](../bugs/021-relay-latest-decreases.md) protects `latest` | A restarted relay keeps the former bound, and so do an empty one's certificates. |

## The remaining weaker checks

| check | now | result |
| --- | --- | --- |
| A returning member without the sealed table could have any deficit | Exactly `DamagedBlobs`, and exactly `AwaitedHandoff` once the table is served | It passes. |
| `carried_over` could be `null` for 1 s, and the second node was watched only after the first | 20 ms, and each node from its first active step | The longest is 0.7 ms. Zero needs [the fix that was undone](../bugs/051-carry-over-forgotten.md). |
| The tests of shares waited for the leaver's erasure | They kill it at once again. Only the tests that sign its next identity wait. | They pass. |
| The `backfill` benchmark did not require `latest` | It requires the last height, after the measurement | It passes. |
| The mutations of a lost registration and of the initial key disable five guards in two groups | Each guard also has its own mutation, which must fail a directed test | They fail 2 to 4 tests each. |
| An empty relay was ready within 5 s | Unchanged | `empty_relay_waits_although_its_only_upstream_claims_to_be_current` requires the opposite on the same inputs, and protects `latest`. |

## Checks that 0.4 had weakened

| check | now | result |
| --- | --- | --- |
| The mutations "a lost registration" and "the acknowledged sub-shares" no longer had to lose a share, since no seed found that | Each has a directed schedule in which the simulator's checker must report P7 | Both do. A first attempt failed because a test without `disk_losses` keeps a rolled-back node faulty forever, so P7 skipped it. |
| The forked backlog no longer checked which block is final | One submitted branch must be final up to its leaf, in ten seeds | It passes. Requiring the longer branch looked like a stall in seed 6. In its trace, the timeouts for both siblings had a quorum, as V2 allows, and the shorter branch won and ended. 0.3.0's single seed passed by chance. |

`finality_is_timely_on_slow_disks` was an expected failure in 0.3.0, and passes since the mirrored journal. It failed once with 2,069 ms, beside builds on the same disk. On a tmpfs, 28 runs
of the builds before and after the inline commits had a maximum of 1,213 to 1,230 ms, and 6 had 1,827 to 1,835: four or six injected syncs. The rest was the real disk, so its data is now in memory. The limit, the delay and the seed are unchanged.
