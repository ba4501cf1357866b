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
