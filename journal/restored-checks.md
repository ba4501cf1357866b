# Checks that had been weakened after failing runs

**Problem.** A model that compared the tests with their history listed these five as weaker.

| check | now | result |
| --- | --- | --- |
| The overload seeds added 0.5 Mbit/s per member before their latency check | Per link again | None of seeds 0 to 299 fails it. Seed 44 fails the earlier drain check. |
| One fork with late locks had lost its dishonest proposer | `late_locks_do_not_delay_one_fork_beyond_the_latency_limit` is back | Expected to fail: the coalition can win the election. |
| A lost view excused four late rounds | `late_locks_in_every_third_round_keep_rounds_timely_despite_lost_views` allows 1 of 120 | Expected to fail for the same reason. |
| R4's item size would miss a doubled download | The former size is below one encryption, so it cannot return. Without loss or dishonest members, second copies are limited to one item or half of the distinct bytes. | 1,500 seeds pass. Runs with loss or dishonest members keep only the wide bound. |
| `blocked-datagrams` spared one validator | It targets all again | p99 is 970 ms. With every validator a fault's target, subscribers could follow paused ones, which gave 3,672 ms. Lost datagrams no longer count in that choice. |
