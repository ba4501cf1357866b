# A backlog outlasted a restart of all on busy links

**Found by** the seed search. Seeds 272526 and 293742 failed at 8bf2f6b, and still at 7ad7c68.

**Symptom.** Both restart every member on links that are used to 75%, lose 2% and carry no datagrams. After 120 s, 16 members were 52 heights
behind. Three of four members, with a round trip of 200 ms, stayed near 4 heights.

**Causes,** from the traces at 8bf2f6b and 7ad7c68.

1. In 272526, the restart filled the queues before the first probe. Each member took about 400 ms for the base of a route of 20 ms, and so
   saw a queue of 60 to 230 ms instead of 500. It rarely counted as overloaded, and its timeouts and retries kept the queue full.
2. In both, most views expired without a fork. A backlog triples the hedging delay, and a lost segment delays a vote but no probe.
   Each expiry sends a timeout and the vote again.
3. In 293742, certification left 3.8 kB/s of each link, and ceremonies that could not finish wrote 1 kB/s to each peer.
4. In overload seed 4, a queue of over 2 s closed the streams. Each reconnection repeated all 16 heights, which closed the next one.

**Fix.** All four apply only while finality lags.

1. The part of a route's base above `max_round_trip` counts toward the quorum's delay (C10).
2. Under overload, a view 0 with one candidate lasts three times as long.
3. While pending blocks span over 1.5 s, a stream writes an eighth of the minimum rate (T11).
4. Under overload, a reconnection repeats only the lowest three heights.

These are the runs that did not drain, in seeds with those links and that restart, and the model arithmetic.

| option | 500 seeds of any size and route | three of four members at 200 ms |
| --- | --- | --- |
| before | 8 | 73 of 600 |
| before, without ceremonies | | 0 of 600 |
| 1, also without a lag; a round trip of 600 ms then took up to 2.9 s instead of 1.9 | 1 | 61 of 600 |
| that, with no change of the leader under overload | 0 | 32 of 600 |
| 1, with a view 0 that starts anew at each final height | | 22 of 600 |
| 1 and 2, with [60 s of pacing](095-ceremonies-sustain-backlog.md#the-rest-of-a-response-left-at-once) | | 13 of 900 |
| 1 and 2, with an eighth from a span of 1 s; only 6 of 100 handoffs on such links then ended, instead of 96 | | 4 of 1,200 |
| 1 and 2, with an eighth while C9's lag lasts; jitter could prolong that without end | | 2 of 900 |
| **1 to 3, with 60 s of pacing** | | 4 of 1,800 |

Rule 4 changes those little. In 60 seeds like seed 4, the mean drain is 53 s before, 44 s with 1 to 3, and 39 s with all.
The test of seed 4 failed with only 1 to 3: its drain took 80 s, so its second check met a ceremony's downloads, with 2.2 s.

**Test.** `backlog_drains_after_a_restart_of_all_behind_full_queues`, `backlog_drains_beside_ceremonies_on_the_slowest_links`,
`reconnections_repeat_only_the_lowest_heights_of_a_backlog_under_overload`, and a unit test each for rules 1 and 3.

A model that tested this fix found a cycle in rule 1. A lag lasts while the member is overloaded, and a route above 375 ms counted as an overload during a lag.
So after one burst, forks took 2.75 s instead of 1.35 for good. The end of a lag now ignores that part (`lag_ends_with_its_backlog_on_long_routes`).
Routes that are so far above `max_round_trip` that three heights are always pending still keep a lag, as before, and now with these rules.

It also found that [batches of blocks kept rule 3 in force](new-batched-blocks-prevent-handoff.md), and that
[rule 2 delayed forks](new-tripled-timeout-delays-forks.md). Rule 2 was removed, and
[rule 4 was narrowed](new-reconnection-omits-backlog.md). The table's figures precede these changes.

**Still open.** On links of 120 kbit/s with that loss, a drain takes 23 s on average, and over 120 s in about one run of 600, with [a shorter hedging delay](new-hedging-sustains-lag.md).
`backlog_drains_within_20_seconds_beside_ceremonies_on_the_slowest_links` is expected to fail.
