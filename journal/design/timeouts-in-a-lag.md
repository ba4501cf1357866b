# Why a timeout grows in a lag

**Problem.** The argument for P6 once said that a member whose sources fail times out within `1.5 R`. The code does so only without a lag or overload. In a lag it waits `2 R`, scaled by the queueing delay (C7, C10).

**Attempt.** Switch `V` of [this patch](slow-host-load.patch) makes the timeout at most `1.5 R` in every state. Notices and the budget still apply. These are [80 overload seeds at 75%](overload-seeds-at-75-percent.md):

| | seeds that never drain | late heights in the 96 s after the drain | publications over 1.2 s, % | mean drain, s |
| --- | --- | --- | --- | --- |
| the product | 1 | 21 | 0.79 | 14.1 |
| always `1.5 R` | 14 | 514 | 6.71 | 22.4 |

**Why.** A member cannot tell a failed source from a queue that exceeds its timeout. Each false timeout sends eight more signatures into that queue, and asks for as many outcomes. So a fixed timeout makes a passing overload last,
and breaks P6 for heights that arrive long after its cause. The scaled one costs time only while a queue and a failed collector coincide. The code stays, and the argument now states both bounds.
