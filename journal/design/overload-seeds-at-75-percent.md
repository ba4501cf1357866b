# The overload seeds at 75%

**Problem.** On 821ba703 with the budget for retries, 12 of the 259 overload seeds below 3,000 that have one site and a load of 75% fail P6's 1%. All 12 have lossy datagrams, so their load is not halved.

**Traces** of seeds 112, 858, 1396 and 2988 show no loop that sustains itself. Late heights cluster at log entries. One entry of 16 members takes 600 to 700 messages within a second, against 320 per second
for the heights, on a quarter of spare capacity. The handoffs carry over, so a refresh follows, and entries recur every few seconds. On slow processors a step takes 250 ms, so a witness
also becomes a collector about every second, and resigns 2 s later. In seed 858 one member collected all three steps.

| option | failed of 259 | late heights of the passing seeds |
| --- | --- | --- |
| unchanged | 12 | 6,670 |
| a collector of another step takes the last turn, and is not promoted beside a working one (`PT`) | 12 | 6,782 |
| the same, and a congested collector of two steps resigns one (`PTR`) | 17 | 6,632 |
| a log entry starts with the standing collectors only (`E`) | 9 | 6,584 |
| no witness is promoted beside a nearby source that has signed (`N`) | 11 | 6,457 |
| `E` and `N` | 11 | 6,622 |

None is beyond chance, so none is in the product. `overload-seeds-spread.patch` and `overload-seeds-narrow.patch` have them, each enabled by its letter in the variable `X`.
Not tried: an entry whose outcomes have one source per member, as a height's do. That would remove about 350 of its messages.

**Seed 1733** is among the 2,000 that `check-mutations` runs, and fails on 34df62a2 with 73 of 4,018 heights late. It has links at 75% with loss, four members per link and a restart of all; its late heights follow the restart and the log entries.
That script then ran it as an expected failure.

## The causes

**The wrong measure.** Twelve failures cannot rank options, and the late heights of a whole seed are mostly those of its fault. The new measure is the 96 s after the last drain, in 80 seeds at a true 75%,
without the halving. It takes 25 s on six cores. Counting each second's messages by kind then showed a cause that no earlier trace had:

- **Needless requests.** A collector asked nearby members again after `R / 4`, since they usually precede a quorum by its round trip. On busy hosts a step takes 250 ms without any distance.
  In seed 858, five members got 20 requests per second for 24 signatures, and each brought a second signature and outcome.

| option | failed | late heights | publications over 1.2 s, % | mean drain, s |
| --- | --- | --- | --- | --- |
| unchanged | 2 | 115 | 3.25 | 16.9 |
| `W`: nearby members are asked earlier only by a quorum's round trip | 1 | 15 | 0.84 | 15.5 |
| `EFD`: a log entry has one source until its first attempt, which has no draw; a retry gets one answer instead of two | 2 | 58 | 2.05 | 13.4 |
| `P`: no promotion for 3 to 24 s after a nearby collector resigns | 2 | 97 | 2.65 | 17.1 |
| `H`: a collector's waits grow by the steps' duration beyond a quorum's round trip | 3 | 60 | 1.64 | 13.7 |
| `EFDW` | 0 | 10 | 0.61 | 12.9 |
| `EFDW` and `P`; and `H` | 0; 0 | 10; 22 | 0.60; 0.44 | 12.9; 12.9 |
| **the product:** `EFDW`, with a first attempt that always makes an entry wide | 1 | 28 | 0.67 | 14.3 |
| that without `D` | 1 | 73 | 1.05 | 14.0 |

Three or four seeds have most late heights, so differences below a factor of two are chance. `P` after the resignation of any collector failed `ceremonies_on_the_slowest_links_keep_finality_within_its_limit` in 3 of 6 runs.
[The patch](overload-seeds-churn.patch) has the switches. An entry of 16 members now takes 120 messages instead of 540, and its dishonest or failed collector costs one retry of 0.6 to 0.8 s.

All 117 overload seeds below 2,000 pass, with 1733. **Tests:** `log_entry_has_one_source_per_member` and `collector_on_a_busy_processor_rarely_asks_for_signatures`.

Of the new overload seeds 10,000 to 10,599, only 10508 fails. One in 600 does not show a lower rate than the former 0.4%. It restarts seven of ten members on processors at 75%, 20 ms apart. Each step then keeps three or four collectors,
and about three leases start, renew or end per second. That is probably the cause of `handoffs_after_a_restart_on_processors_at_75_percent…`, which still fails: such hosts take each other for distant.

## The loads of 0.3.0

`backlog_drains_on_a_busy_processor` has its 74% again. These do not, although each was tried:

| check | at 75% |
| --- | --- |
| one member's link | Seed 3 takes 22.6 s of 20. |
| `backlog_drains_if_votes_wait…` | Seed 2 takes 57.5 s of 40. |
| `backlog_drains_after_a_restart_of_all_behind_full_queues` | The lag stays at 2 to 4 s. Each end of it brings back the witnesses, their promotions and the ceremony. |
| `reconnections_repeat_only…` | The streams close every 2 s for 25 s; the simulator lacks T13. The backlog then drains at 0.1 heights per second. |
| the seeds, without halving the load on one site | 0 to 1 of the 80 hard ones never drains, and 2 to 6 have over 1% late heights at first. Among the 117 of `check-mutations`, that would fail about every other change. |

No witnesses under overload, and no lease for a congested member or a leader beside a busy one, changed these figures by less than chance.
