# Pacing a handoff behind finality

## Problem

With 17 validators on a link of 100 Mbit/s, a handoff with a third absent had a p99 of 3,623 ms. The planned rate exceeded the link. The limit fell at each
queue, rose by a quarter every 500 ms, and so refilled the queue about every 8 s. The probes show a queue only after a second, and up to 4 s of the rate were in flight.

## Options

These are single simulated runs in three regions, with 0.2% loss, a third paused, 12 hosts, and a lead that the links cannot meet. All carry over.

| change, with those above it | 96 members, 14 Mbit/s: p99 | 168 members, 60 Mbit/s: p99; worst height after the first burst | completions received at 168 |
| --- | --- | --- | --- |
| no handoff | 480 to 510 | 440 to 460 | |
| before | 1,282 | 1,198; 1,198 | 5.3 MB |
| the [window](../bugs/127-genesis-collapses.md) of bug 127 | 938; 814 with a lead of 50 s instead of 36 | | |
| the limit stays below 0.7 of the rate that caused a queue | 797, with that lead | not finished; 957 | |
| uploads at 1.5 times the rate instead of 4; rejected | | not finished; 828 | |
| **instead, the window grows by a quarter, and does not double** | | **864; 756** | 5.7 MB |

- The held rate needs the lower quartile of the delays. A dishonest third forms the median 5% of the time, and would lower it for good.
- Slower uploads left the first burst at 1,128 ms, and would delay the drafts that only one member has.
- The downloads of a long lead take 600 s instead of 200. That divides the rate by three, and was not measured.

With 100 ms rounds, 96 members and a link of 100 Mbit/s and 2 cores each, the p99 was 455 ms during the handoff and 478 before it.

## Limits

- The first completions still cause the worst height, of 1,065 ms above, because every member requests one at once. With 96 members on 10 Mbit/s, it took 1,398 ms, and the p99 was 1,225.
- The model charges no arithmetic to the protocol thread for a ceremony's messages beyond a fixed cost.
- **The slowest links are not the ceremony's fault.** Without any ceremony, the backlog of that known issue took 10 to 44 s in 20 seeds, and with them 14 to 54 s.
