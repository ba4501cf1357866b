# Release check of 0.5.0

## Before the last fixes

These ran on c6fc7c09.

| check | result |
| --- | --- |
| The scripts of bugs 128 to 146 | 31 of 31, in one run |
| 5,000 mixed seeds from 7300000; 4,000 of `disk-losses` from 7400000 | all pass |
| The promise check, by its author's harness | 28 of 29. With epochs of 0.84 s and pruning, beside seed searches, 204 of 1,200 heights exceeded 2 s. That run passed on an idle machine, where 40b342d6 failed P6. |

## A power cut and partitions

400 members ran in three regions, on 24 unselected hosts of 4 cores. During the dealings of a handoff, the eight hosts of region 2 (128 members) lost their power and their unsynced writes for 30 s.
After the epoch's end, region 2 was partitioned for 30 s, and then region 1 for 20 s, which left no quorum. Each relay follows its own region, so the faults of region 2 are outages of its clients.

| commit, epoch | p50 / p99 / maximum, ms | handoff | the backlog after each fault | verdicts |
| --- | --- | --- | --- | --- |
| c6fc7c09, 520 heights | 210 / 444 / 1,540 | 60 s | 4.3; 2.1; 3.5 s | P1 to P8 pass. **`run` fails:** 31 of 40 leavers had not retired after 60 s. |
| the same, traced | 257 / 537 / 1,326 | 64 s | 5.0; 2.9; 4.6 s | the same |
| 888cfb8b, 2,000 heights | 213 / 314 / 634 | 116 s | 4.9; 1.4; 3.4 s | All pass. The report existed, and the leavers had retired, within 24 s. |

**The leavers.** My first guess, the partition, was wrong. With 520 heights for 400 members, 73% are witnesses, and the power cut erased the counts of a third of those. So `2 f + 1` tallies could not exist.
A witness then refuses a seal without a report for half an epoch (G4), and a leaver keeps sending its tally (M6). The trace has the seal 130 s after the epoch's end, which is that timeout. The nine leavers without a tally retired after 8 s.
A report needs about `5 n` heights.

## The bugs' scripts

They ran on loaded cores, before the rule for steady routes was undone.

| scripts | result |
| --- | --- |
| 2 to 146 and 153 to 171, on f95246f5 | 233 of 246, unchanged. Two more passed once the run no longer allowed volatile storage, and seven with the operator's source address. 104 shows a fault of 0.2, and 105 a known issue. |
| 128 to 146 and 153 to 171, three times on 888cfb8b | 77, 78 and 78 of 79. That of 133 expects `retired` up to a second too early, and passed three times with a wait. That of 161 had one harness error. |
| 149 and 150, three times | 4 of 4 each |
| 108 | It passes if its set-up is repeated. Its partition of two against two members stalls the handoff height in 19 of 66 set-ups, and in none of 21 on 0.4.0. Neither side has a quorum; the cause is untraced. |

A second model judged these adaptations as strict, except that 133's wait would hide the bug if it took 20 s.

**Bug 147** failed P6 in all 96 runs on idle cores, alternating between c6fc7c09 and 888cfb8b. The medians of the worst p99 were 22.1 and 18.4 s in the handoff, and 16.3 and 18.1 s with wiped disks.
There, 6 of 18 runs of the latter delivered under 100 of 130 heights, against none. The rule for steady routes is a suspect, but the comparison was not repeated without it.
