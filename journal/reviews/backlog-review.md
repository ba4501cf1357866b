# Coordinated schedules that grow a backlog

## Problem

P6 must hold against `f` coordinated members within the delay bound. A model that wrote none of the rules searched for
schedules under which latency grows. It found three causes. This was no security audit.

The ignored test `print_backlog_latencies` runs the schedules. Times are virtual, with model arithmetic and free
computation. Unless stated, there are 40 members, 110 ms one way between correct ones, and 4 seeds of 80 rounds. Cells
are p50 / p99 / maximum in ms, and the heights above 2 s. The coalition always claims the lead, has every deputy and
withholds its partial signatures. Unless stated, it completes each timeout quorum as early as it can.

A *split* is a fork at which it shows one member the sibling's timeout quorum, which forces an election. At a *private
fork*, one correct member first gets a sibling. A *burst* is 10 blocks at once.

| schedule | before | after |
| --- | --- | --- |
| nothing else, and no early timeout quorums | 788 / 804 / 812; 0 | the same |
| a burst, with reduced targets and the tripled hedging delay | 788 / 1,206 / 1,206; 0 | the same |
| sources sign, list no sources, and withhold all outcomes | 558 / 1,200 / 1,244; 0 | the same |
| they withhold from another victim at each height | 556 / 1,222 / 1,242; 0 | the same |
| they send each outcome just before a timer | 1,032 / 1,032 / 1,032; 0 | the same |
| the same with a burst | 1,032 / 1,898 / 1,898; 0 | 1,032 / 1,096 / 1,096; 0 |
| another victim at each height, and a faked queue | 25,696 / 64,002 / 65,002; 278, **growing** | 556 / 1,222 / 1,242; 0 |
| a burst and a faked queue | 2,076 / 5,486 / 5,530; 167 | 788 / 1,206 / 1,206; 0 |
| a burst, private forks throughout, a queue 45% of the time, no early quorums | 3,800 / 7,220 / 7,312; 232, **sustained** | 1,410 / 3,906 / 4,110; 66 |
| one split, withheld proposals | 2,882 / 17,122 / 17,652; 179, **growing** | 790 / 4,196 / 4,748; 16 |
| the same, private forks throughout | 1,416 / 8,998 / 9,412; 108 | 1,414 / 4,198 / 4,746; 16 |
| the same, and another victim at each height | 556 / 5,770 / 7,006; 27 | 556 / 3,808 / 3,872; 11 |
| one split, an incumbent that takes 705 ms per height | 3,192 / 18,236 / 18,832; 193, **growing** | 788 / 2,780 / 3,426; 13 |
| the same, private forks throughout | 2,904 / 18,230 / 18,832; 182, **growing** | 1,414 / 2,782 / 3,426; 13 |
| the same with 352 ms, the new limit | 1,546 / 3,596 / 4,334; 87 | 1,414 / 2,686 / 2,884; 15 |
| splits throughout, no early quorums, withheld proposals | 1,214 / 8,912 / 9,664; 140 | 1,018 / 8,094 / 9,318; 103 |
| instead, one member gets each vote quorum after 470 ms | 6,480 / 11,866 / 12,322; 303, **growing** | 1,018 / 3,850 / 4,206; 72 |
| the same with 235 ms, the new limit | 1,130 / 1,526 / 1,528; 0 | 1,130 / 1,526 / 1,530; 0 |

Afterward, the last round of every seed took under 1.6 s.

## Causes

1. **View 1's timers ran one after another.** Each started at the parent's lock, and lasted longer than a round. One
   fork sufficed: a member that enters view 1 without a vote follows no branch, so the next height times out too. Now
   half of the duration can pass before the parent's lock (V5, V6).
2. **A new incumbent did not propose in views that it had already entered.** So each height of a backlog had its own
   election, which replaced the incumbent again. With 12 members or fewer, everyone proposes, which hides this (V3).
3. **Peers could fake the queue that C10 used.** By the transport's code, a peer can hold its answer to a probe, so 11
   can form the median of 21 samples, by calculation for about 45% of the time. The schedules inject those samples.
   They suppressed C11's redundancy, and extended the timers of a backlog. C10 now uses the third lowest sample of 2 s.

## Options

Late heights in 4 seeds of 60 rounds, with private forks or splits throughout. The third rule, which the other tables lack,
makes a member follow the value of its timeout quorum before it votes.

| rules | slow incumbent | withheld proposals | one member's quorum |
| --- | --- | --- | --- |
| none | 161, growing | 108 | 222, growing |
| **all three** | 11 | 12 | 37 |
| without concurrent timers | 66, growing | 12 | 222, growing |
| without the incumbent's late prepare | 35 | 50 | 84 |
| without the third rule | 11 | 12 | 46 |

Dropping the third rule was a wrong guess. After an election, with private forks throughout and no early quorums, a
backlog drains by only about 45 ms per round, since each sibling's holder waits for the proposal. With 16 members and 6
seeds, one burst cost up to 92 late heights, and 18 with that rule, which C9 now has. It also lowers the first table's
103 and 72 late heights to 46 and 40.

Using only the quorum's delay in C10 was rejected by calculation: with 400 live members it reacts after 8 s or more.

## Further runs

| schedule | result |
| --- | --- |
| splits throughout, withheld proposals; 16 members, 2 seeds of 3,600 rounds | 1,016 / 1,018 / 4,948; 18 |
| the same, 30 seeds of 160 rounds | 1,016 / 5,350 / 9,678; 370, at most 54 in one seed |
| one split, private forks, withheld proposals; 16 members, 2 seeds of 3,600 rounds | 1,412 / 1,416 / 2,038; 2 |
| the same with a burst, 10 seeds of 160 rounds | 1,412 / 3,932 / 8,836; 77 |
| the same without early quorums, 6 seeds | 1,734 / 5,528 / 5,630; 424 |
| one split, private forks, withheld proposals; 400 members, 50 rounds | 1,416 / 3,156 / 3,156; 4 |
| the same with 40 members in three regions | 1,110 / 3,240 / 3,654; 9 |
| one split, private forks, an incumbent of 705 ms; three regions | 1,110 / 2,220 / 2,716; 5 |
| an incumbent of 352 ms; 16 members, 30 seeds | 1,412 / 2,194 / 2,820; 51 |
| one split, withheld outcomes and proposals; 34 members, 1,200 rounds | 558 / 1,290 / 3,028; 4 |
| the same with another victim at each height and a faked queue | 554 / 724 / 2,108; 1 |
| another victim at each height and a faked queue; three regions | 204 / 886 / 1,044; 0 |
| 400 members, all targets of about 18 consecutive heights, paced outcomes; 60 rounds | 560 / 1,568 / 1,568; 0 |
| the same with silent targets | 792 / 1,894 / 1,894; 0 |

## Limits

- The percentile stays amortized. One forced election cost up to 54 of the 72 late heights that an hour allows.
- B3's brake still uses the median that peers can fake. No schedule attacked a handoff that way.
- If three of the peers sampled in 2 s share the member's host, a queue on its link reaches C10 only through the
  quorum's delay.
- No schedule had loss, restarts, a ceremony or limited processors, or tried to remove a correct incumbent through the
  shortened timer.
