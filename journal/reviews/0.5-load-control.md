# Second reading: agreement, load control, and the changed fault tests

## The changes, on processes

They are 930b34aa, fed11832, f0c24c2a, c4136b72, b22f2103 and e7f7a6b7. "Before" is 40b342d6. Most cases ran once, with exactly a quorum; some preceded e7f7a6b7. No run had a halt, an exit or an inconsistent stream. Signatures were not verified.
fed11832 and f0c24c2a were only read, and ran in these ceremonies.

| case | now | before |
| --- | --- | --- |
| A delay spike under jitter and loss or forks, 7 to 49 members | drains in 7 to 18 s; in 38 s at 20 ms rounds | up to 51 s behind after 75 s |
| All routes become longer | drains in 14 to 26 s | 55 s behind |
| **The route to a few members becomes longer** | [30 s, and over 75 s](../bugs/longer-route-of-a-few-members.md) | 22 s behind |
| Uplinks at 60 to 70%, with queues of 2 to 5 s | drains in 17 to 31 s | 17 to 42 s |
| **Uplinks at 60%, with a queue of 150 ms** | [2 to 28 s behind after 90 s](../bugs/short-queue-sustains-a-backlog.md) | 15 s |
| Uplinks at 80%, a known issue | 34 s behind after 90 s | 39 s |
| `f` silent, selective or equivocating collectors that also take leases, in epochs of 5 and 8 s, 13 and 40 members | at most 0.7 s per height | 0.8 s |
| The collectors pause or die just before a CarryOver, in three regions | at most 1.2 and 1.7 s | 0.8 and 1.2 s |
| They die, with round trips of 225 ms and epochs of 3 s | 3 of 601 heights exceed 2 s, at most 2.2 s, in two runs | none; 1.9 s |
| One site with 10 to 22% loss, where the delay of a near repair could feed its own average | medians of 0.10 to 0.55 s; at most 1.3 s | 0.10 to 0.38 s; 5.6 s |
| A third of 40 or 49 restarts after 45 or 60 s without a quorum, across a lead | the first height after 2.1 to 3.4 s; drained in 5 to 8 s | not run |
| The same with 100 members on five cores, including 33 starts | 4.2 and 5.5 s; drained in 9 and 15 s | not run |
| The scripts of the backlogs at short rounds, of a brief loss and of a returning member | all four pass | not run |
| 19 episodes of random faults beside dishonest members | each recovered within 14 s | not run |

**A cost of 930b34aa:** a log entry whose collectors have failed waits for its retry timer, about 0.5 s more. Only a boundary within a second of its CarryOver shows that.
A first height that waited 8 s for its partial signatures at 400 members did not repeat at these sizes, and is untraced.

## The simulator's tests and the scenarios

These verdicts are by reading. The failure rates in [the author's table](restored-checks-0.5.md) were not measured again. The tests of the share repair are omitted.

| test | against 40b342d6 |
| --- | --- |
| `unfinished_refresh_…`, `pausing_each_announced_collector_…`, `reconnection_repeats_…`, `corrected_blocks_change_…`, `downloads_that_start_late_…`, `margin_is_constant_…`, `backlog_drains_on_a_busy_processor`, seed 1733, the 7 s of `absence-and-disk-loss.toml` | Stricter. |
| The leavers of `turnover::` and `returns::` | Stricter: 3 s after the seal, instead of 1,200 s. The older original was wrong, since a leaver retires only after its tally. The wait for the seal has only the general timeout. |
| `each_region_combines_…` | As strict: its body is unchanged in `settled_regions_…`. The median of seven seeds is weaker than the cold original, which was right, and is an expected failure again. |
| `long_round_trips_…`, `burst_of_40_…`, `false_notices_…`, `thousand_distant_holes_…` | Unchanged, beside new tests. The first one's original was right too, and is an expected failure. |
| `slow_signers::` | As strict at 22 members. "One draw" moved from 22 members with four ranked collectors to 31 with the default, bounds the retries too, and no longer counts a log entry's draws. "No draw" is wrong at 31, by C7. |
| `late_responses_…` | Only comments changed. One seed cannot hold a limit of 1 s if baselines differ by 1.5 s, and the mean has its own test. |
| The mutations of S3, S8, S10 and M4 | As strict. |
| Two expected failures of `segments::`, deleted | **A check was lost, and is restored.** Their comparison of bytes now belongs to `pelagic-history`, but they also required that the repair ends. `sealed_record_is_repaired_while_…` and `start_without_the_highest_records_…` require that, and pass. |

## The changed checks of the external record checker

| check | verdict |
| --- | --- |
| `OP1-health`, `RL2-after-pause` | Right to change, since a relay starts anew after a pause of 5 s. **Slightly weaker:** the first exempts pauses from 4.5 s, and the second starts at 6.5 s. In between, only `/readyz` must return. |
| `OP7-evidence` | As strict for a correct member, and it follows the documented procedure. A member whose copy could take its seat is exempt for the rest of its run, like an early restart. |
| `CH3-certified-block-is-valid` | As strict together with `CH12-submitted`, which counts only correct members. That also counts a submission after finality. |
| `P7-derivable-shares`, `B14-epoch-documents` | As strict in the earlier scenarios: each exemption needs a new fault. A relay's unverified document is documented. |
| `P4-durable-copies`, `ST11-archive-holders` | Right: P4 needs `f + 1` correct holders, and a dishonest member can claim an archive. |
