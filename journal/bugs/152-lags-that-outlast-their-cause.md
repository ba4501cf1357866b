# 152: Lags that outlast their cause, with exactly a quorum

Found by the simulator's tests on other seeds than their own. [The design entry](../design/retry-budget.md) has the figures.

| showed as | cause | fix | test |
| --- | --- | --- | --- |
| Under jitter and loss, latency stays near 2 s after a burst. | Jitter counted as a queue, which stopped the second copies. | Only a standing queue does. | `jitter_is_no_standing_queue` |
| A restart within a burst takes over 2 s. | The restarted collector repaired nothing, and short runs or outcomes that came with a signature were not offered. | Both now are. One burst in about 600 still takes 2.1 s. | `restart_within_a_burst_…` |
| On busy hosts, a lost signature takes seconds to repair. | No collector repaired behind a long queue, and one slow signer scaled its waits. | It always repairs, and only a shared queue scales it. | `slow_signer_extends_a_timeout_but_not_the_wait_of_a_collector` |
| A repair of 400 records takes 2.7 s after a change of route. | The longer route counted as congestion, which limited the pages. | Not once two heights await their receipts. | `repair_after_a_change_of_route_keeps_finality_within_its_limit` |
