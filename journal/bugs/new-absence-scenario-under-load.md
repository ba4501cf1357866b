# `absence_and_disk_loss` failed once under load

- **Found by** one run on an overloaded machine. Its report and logs were lost, so its cause is unknown.
- **Attempt.** 32 runs with 7 validators and rounds of 100 ms. None failed P1 to P5 or P7.

  | load | runs | failures |
  | --- | --- | --- |
  | one core beside 2 or 6 busy loops | 8 | 0 |
  | one core beside 12 busy loops | 2 | 2, of P8 |
  | syncs blocked in 40% or 60% of the intervals of 700 ms | 8 | 0 |
  | a mean sync time of 20 to 45 ms | 8 | 0 |
  | a mean sync time of 50 to 200 ms | 6 | 6 of P6, and 4 also of P8 |

- **Traces.** With `f` members down, each height waits for the slowest disk. At 50 ms, the members certified about 4.3 of the chain's 10 heights per second, and were still advancing at the timeout.
  Beside 12 busy loops, the third handoff was unfinished at the end of its epoch, which carried over. `cheating_dealers` likewise missed its handoff in 2 of 20 runs beside 10 loops.
- **Fix.** None. Either overload may have been the original failure, and neither showed a fault of the product. The scenario is unchanged.

## Second attempt

21 more runs, each on one core beside 2, 4 or 8 busy loops and on a shared disk, all passed. Beside 8, the slowest handoff took 6.0 s, which is about all that its epoch allows.

The backlog on a slow disk comes from the testbed, which awaits each block's reply before it submits the next. With 50 ms added to every sync, two runs each:

| chain nodes | p50 | verdict |
| --- | --- | --- |
| **one connection** | 24 s | Both passed, 48 s into the 60 s for convergence |
| eight, by height | 0.65 s | One failed: the members throttled a handoff, and the epoch, now only 16 s long, carried over |

Concurrent submissions only exchange one failure under overload for another, and change every scenario's workload. They were dropped.
