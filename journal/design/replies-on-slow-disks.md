# A chain node that awaits each reply, on a slow disk

**Problem.** At 100 ms rounds and syncs of 25 to 30 ms, such a chain node [fell behind](cost-of-a-height.md). The suspect was the wait of a block's record for other writes, of up to three quarters of a round.

**Attempt.** [The patch](replies-on-slow-disks.patch) shortens that wait by what three writes take beyond a quarter of a round. Seven processes ran in three regions, each sync with a fixed duration, two runs each.
The table has the lag in s after 15 s, and from 36 ms after each further 12 s.

| sync, ms | 27 | 32 | 36 | 42 | 48 |
| --- | --- | --- | --- | --- | --- |
| unchanged | 0.27, 0.28 | 0.37, 0.39 | 1.4, 1.4 | 2.9, 2.9 | 3.6, 4.1 |
| the patch | 0.27, 0.30 | 0.27, 0.30 | 1.4, 1.5 | 2.8, 2.9 | 3.6, 3.6 |

It gains nothing, and is not in the product. Such a disk writes all the time, so no record waits for the timer.

**The limit** is between 32 and 36 ms, a third of a round: a reply awaits the running write, its own, and the one that confirms it. Replying before the confirmation would let one damaged block lose an accepted submission.
A chain node with several submissions in flight has no such limit.
