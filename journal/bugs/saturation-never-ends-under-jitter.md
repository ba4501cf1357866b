# A saturation never ended under jitter

**Found by** a tester on processes: 17 of 25 members at 100 ms rounds, round trips of 40 to 240 ms, and 2% loss. After one delay of 8 s, the lag grew from 10 to 51 s in 75 s. 0.4.0 held it at 8 to 16 s.

**Cause.** A saturation began at a queueing delay above `R`, but any delay above `R / 2` renewed it. With exactly `q`, that delay is the maximum over all peers, so jitter or a longer route renewed it for good.
A saturated member has one collector and no second copies, so random loss then sustained the lag.

**Fix.** One threshold is left: only a delay above `R` starts or renews a saturation. No jitter or route within `max_round_trip` reaches it.

| seconds to drain in the simulator, three seeds; - is over 40 | 13 at 100 ms, jitter, 2% loss | the same, a route from 1 to 225 ms, 1% | 7 at 20 ms, jitter, 1% | 80 hard overload seeds: failed; mean drain |
| --- | --- | --- | --- | --- |
| before | -, -, - | 8, -, - | -, -, - | 1; 14.2 |
| renewal above `R / 2` plus the jitter | 22, 21, 27 | 8, -, - | 30, -, 33 | |
| **renewal above `R`** | 12, 11, 9 | 9, 19, 17 | 18, 16, 12 | 1; 14.3 |
| a standing delay counts as a longer route in a lag too | 9, 28, 31 | 6, 8, 7 | 27, 26, - | |
| both | 7, 6, 7 | 6, 8, 7 | 8, 8, 10 | 5; 19.7 |

The last row takes real queues for routes, so it is not in the product.

**Test.** `saturation_ends_under_jitter_and_loss`. It drains in 8.1 s. With renewal above `R / 2`, it fails, 19.7 s behind after 40 s, with and without the fixes of [the route](longer-route-sustains-lag.md) and [the debt](debt-of-a-stall.md).
