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
