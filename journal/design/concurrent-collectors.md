# Concurrent collectors

**Problem.** In 0.1 one primary carried every step, and only timeouts and votes replaced it. In three regions with 133
members paused and 0.2% loss, its p99 was about 2 s. With the next 133 primaries paused it certified nothing
([regional-measurement.md](../measurements/regional-measurement.md)). Each repair in [failover-timers.md](failover-timers.md) had added a rule.

**Choice.** Eleven collectors work at once, a hedging delay settles the bitmap, and backups are drawn by sortition.
Terms, demotions, probes, adaptive slack, deadlock announcements, standbys and reservations went in commit 5ecdf88.
Standbys and reservations were not rebuilt for comparison: they save one fsync of about 2 ms, which cannot be 5% of 225 ms.

Unless stated, each figure is one run on 24 machines of 4 cores in three regions, through a handoff of 40, as
p50 / p99 / maximum in ms. Identical runs differ by about 20 ms at p50, mostly by the leader's region.

## Departures from the first design

| First design | Built | Reason |
| --- | --- | --- |
| `f + 1` timeouts make the others join | No such rule | Every retry carries the newest outcomes, which already synchronizes views. |
| Ranked proposers for every view of a log entry | The rules of blocks | An endorsed entry is known to all, so view 0 needs no proposer. One rule set is less code. |
| Vote on every pending branch | One branch (C9) | Votes on losing branches filled the pipeline behind a backlog. |
| A draw of backups at every retry | At attempts 1, 2, 4, 8 | In a long stall every member would become a collector. |

## Faults of the first implementation

- The leader did not record its own claim, so it lost the lead at once and every height waited for the 120 ms hedge.
- A CarryOver entry was never stored, because no proposer circulates it. The chain stalled at the boundary.
- The lock that a recovering member assumes was merged with its real lock, which let it sign a child under S4.
- A backup announced its ticket once. A member that missed it never signed that backup's variant, and the chain
  stalled for good. The coordinated adversary found this; the tickets are now repeated.
- A member that had missed genesis finished recovery although one reply reported a longer log, and broke P5. The
  adversary found this too.

## The number of collectors

| Collectors | No faults | 133 paused, 0.2% loss | Core-ms per validator and round |
| --- | --- | --- | --- |
| 6 | 234 / 543 / 612 | 586 / 909 / 994 | 6.6 |
| 10 | 232 / 397 / 445 | 535 / 782 / 866 and 556 / 760 / 791 | 7.1 |
| 16 | 240 / 421 / 511 | 559 / 784 / 834 | 7.8 |

Ten stays. With 133 random faults, all of six collectors are faulty at one height in 800, and all of ten at one in 76,000.

## Where the time goes

Outside a ceremony, with the leader in A, clients in A, B and C see 187, 222 and 255 ms. With 133 paused they see 365,
395 and 440 ms, against 310, 340 and 380 ms of pure propagation. The other 55 ms are three rounds of verification, fsync
and fan-out on hosts that 11 to 17 validators share. A leader in B costs A and C another 60 ms.

Moving the lead to the best-placed collector was considered and not built. A collector can measure how long after its
own quorum the leader's arrives, but that lag is 70 ms for a better-placed one and up to 50 ms for a worse-placed one,
which is too close for a threshold.

Under loss, a third of the heights wait for the hedge, because with exactly 267 alive one lost vote delays the leader.
