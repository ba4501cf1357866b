# When a failed primary is demoted

## Problem

The independent check's partition scenario passed on ea6476a with a p99 of 1.77 s. In 26 more runs, one missed P6 with 2.11 s.
In the slow runs the primary had been cut off, and the traces showed its demotion coming 1.3 to 1.9 s later, for a step timeout of
0.2 to 0.45 s.

| cause | change |
| --- | --- |
| A young term's minimum duration was checked only at retries, which back off to 1 s. | The demotion has its own deadline. |
| The extension after short terms applied even to a primary that had already finalized heights. | Its first timely height ends the extension. |
| The timeout grows with the heights in flight, and each round of the stall added one. With 200 ms rounds and forks, the deadline receded almost as fast as time passed. | The first timeout counts only the heights that began within half a step timeout, which still covers a burst. |
| A new term inherited the retry backoff. | The timer restarts. |

## Result

26 runs of that scenario per row. With 39 clusters at once, the machine is overloaded.

| changes | clusters at once | runs that miss P6 | highest p99 | maximum |
| --- | --- | --- | --- | --- |
| none | 13 | 1 | 2.11 s | 2.29 s |
| the first two (8ddc96f); 13 runs, with the failing seed | 23 | 0 | 1.16 s | 1.19 s |
| the same, with a new seed | 39 | 2 | 2.03 s | 2.17 s |
| all four, with that seed | 39 | 0 | 1.77 s | 2.09 s |

The two slowest remaining runs had two and four primaries in a row that were cut off, at about 0.4 s each.

The simulator survey of [false-deadlocks.md](false-deadlocks.md) has 10 validators, delays of up to 60 ms, and three faulty
primaries in a row. Each cell has the number of seeds, of 24, with a height above 2 s, and the slowest height.

| primaries | before, with forks | after, with forks | before, without | after, without |
| --- | --- | --- | --- | --- |
| one announces, two are silent | 1; 2.16 s | 0; 1.48 s | 0; 1.59 s | 0; 1.50 s |
| all are silent | 5; 2.41 s | 4; 2.28 s | 0; 1.41 s | 0; 1.30 s |
| all stall | 22; 5.36 s | 21; 3.54 s | 3; 2.33 s | 0; 1.65 s |

## Silent primaries in a row

In three regions at d4e2f34, cutting off 133 validators removed the primary and its next two successors. Each cost about
0.6 s, and one height took 2.29 s ([full-scale-runs.md](../measurements/full-scale-runs.md)). One such cut in 27 does that.

The simulator reproduces it with 13 validators, 4 of them cut off, and delays of up to 120 ms. The slowest height of each of
12 seeds, in seconds:

| silent primaries in a row | d4e2f34 | a timeout also polls the backups, and their silence counts from then | also acknowledgements to the backups until the new primary is heard (15107c2) |
| --- | --- | --- | --- |
| 1 | 0.85–1.04 | 0.85–1.01 | 0.85–1.01 |
| 2 | 1.19–1.32 | 1.07–1.25 | 0.90–1.05 |
| 3 | 1.70–1.90 | 1.17–1.34 | 1.06–1.35 |
| 4 | 2.28–2.89 | 1.73–1.94 | 1.73–1.94 |

The survey above, at 15107c2:

| primaries | with forks | without |
| --- | --- | --- |
| one announces, two are silent | 0; 1.63 s | 0; 1.44 s |
| all are silent | 1; 2.07 s | 0; 0.80 s |
| all stall | 18; 5.76 s | 0; 1.62 s |

The last row's worst case rose: in two seeds the terms advanced until the same three were primaries again. The next slowest seed
has 3.46 s. That row remains a miss.

A lost poll is not repeated, so a working backup can lose its term at once, if `f + 1` polls were lost and no timely height followed.

## A wrong test

The test of the first change was committed while it failed. Its first failure was the inherited backoff, and that was fixed in
the system. It then measured 483 ms instead of 320, because view 0 timed out during the term, and a view change counts as
progress. That is intended, so the test now drops the timeouts. Its limits are unchanged.
