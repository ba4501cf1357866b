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

## A slow start

The standing collectors lowered the usual load, so the brake was no longer engaged when a ceremony began, and two tests of slow links failed. Traces showed two causes.

- The limit started at the planned 1.4 MB/s, on links of 0.1. It took 3 s of decreases to reach the rate that was in use.
- A handoff that opens late in its lead counted as a short lead, which tripled the allowance for slow links too. The limit then rose to 11 kB/s, where 4 were spare.

These are simulated seeds with the model arithmetic: those that violate P6, and the worst p99.

| change | 22 members on 0.8 Mbit/s, 20 seeds | 4 members on links that are 75% full, 40 seeds |
| --- | --- | --- |
| before | 6; 2,457 ms | 2; 2,850 ms |
| only the slow start | not run | 2; 2,850 ms |
| only the unscaled allowance | 8; 2,457 ms | not run |
| **both** | **0; 1,447 ms**, and 0 of 40 more | **0; 1,400 ms**, and 0 of 60 more |

The unscaled allowance would have slowed short leads on a starved machine, so it was then replaced by the cause's fix: only the schedule decides whether a lead is short.

The slow start replaces the fixed 1.4 MB/s of a handoff's first 3 s. It applies only while a ceremony downloads, since a member's catch-up may need the rate during its waits.
By calculation it costs a handoff of 400 in three regions about 2.5 s.

**A wrong suspect.** With 48 members at 100 ms on hosts of 2,500 packets per second, the first dealings started a collapse that lasted. But the ceremony was then at 30 to 100 kB/s per member, and certification
sent 300 to 500 instead of 70. At 3,500 packets per second, the p99 was 471 ms. So no brake ends that collapse.

**Geneses of 400 that took 208 s and over 300 s** had one host that lost 60% of its time to other guests. Its validators stayed at 17 to 33 connected peers for minutes, while half of its TCP segments were retransmissions.
In the first run, they had their shares 3 s after they reached a quorum. So the cause was in the dialing, and not in the ceremony.

## The latency as a signal

On 24 hosts, a handoff of 400 filled each tunnel to 80 to 95%, and the latency rose from 470 to 600 ms. The tunnels drop packets at a queue of 20 to 50 ms, so at most 16 members braked. With finality 8 s behind,
each still sent over 1 MB/s of completions.

Probes are too few to measure a loss of a few percent within a second. The latency of finality shows any host that the quorum needs, and every member sees it. But dishonest members can add 300 ms at will, so it must not decide P8:

- At first, 60 ms above the baseline lowered the rate to 0.7, or to what the deadline needed. That was removed: on noisy hosts it always applied, and a handoff of 1,000 with a lead of 600 s left 45 s for its endorsements and carried over.
- A lag of 1 s, at which P6 is at risk, halves the rate every 500 ms. A network that always lags does not count, or its ceremonies would run at the minimum.

At first every such lag also held the rate at 0.7 of its earlier value. In one run of `short-rounds-handoff` on 24 hosts, P6 then held, at 431 / 1,156 / 1,573 ms. But two hosts that lost a third of their time caused a lag every
10 s, the rate stayed at 0.4 to 0.5 MB/s instead of 0.9, and the epoch carried over. Now only a lag of 1.5 s holds it.
