# A false alarm after a stall left the next step without a collector

**Found by** a run of 400 members on 24 hosts: a third was paused, a third was down for 60 s, and the first height after its restart took 14.7 s.

**Trace,** from the logs of 120 validators, in seconds after the restart.

| until | what happened |
| --- | --- |
| 5 | Handshakes and recoveries, on full processors. |
| 7 | Views 1 and 2, and the vote quorum. |
| 14 | The Sign step, on half-idle hosts. Each of 11 backups and reserves lacked the partial signatures of the same 75 members. All 75 were among the 134 that had kept running. |

So those 75 had a height that was no longer wide, or no vote quorum. A retry would have fetched the latter within 2 s. The logs do not show the width; the simulator does.

**Cause.** Each attempt of the stall suspects the source of the votes. If that returns and delivers the vote quorum, it was a false alarm, which ended the width even of a height with reserves.
The partial signatures then went to the standing collectors, which were down. The stall had used up the budget (C13), and an attempt of 400 members costs about 150 messages, which time repays in 9 s.
[The earlier fix](empty-budget-after-a-stall.md) had kept this exception.

**Fix.** A false alarm leaves a height with reserves wide. With 22 members whose leader alone returns, 5 of 30 seeds took 5.1 to 9.2 s; now the slowest takes 1.4 s. The run of 400 was not repeated.

**Cost.** The two later steps of such a height go to `f + 1` further members, as they already did without a false alarm.

**Wrong guesses.** The scenario as it was, with 22 to 100 members and restarts spread over up to 4 s, took at most 3.5 s in 49 seeds. It needs a source that returns beside collectors that do not.
Seven members' warning `0 of 400 members are reachable` was unrelated: they were no members of that epoch.

**Test.** `heights_after_a_stall_are_timely_if_the_leader_is_the_only_collector_that_returns`.

## The same after a draw

**Found by** seed 8112809, in which a height took 14.2 s: 10 dishonest members of 31 hold most leases, and only one collector is ranked.

**Cause.** They deliver just after each timeout, so false alarms raise the debt above 256, and keep saying that they lack signatures. C13 then lets no attempt add targets to a position that has had a draw, since its backups check
the notices. But a false alarm had ended the width of that position, so seven correct members sent the backups no receipt until time had repaid their debt.

**Fix.** Without a lag or overload, a false alarm also leaves a position with a draw wide. Doing so in a backlog too failed overload seed 10508. **Cost:** the later steps of such a height go to about 16 further members.
A lag's outcome still ends the width of a height without reserves; no seed has shown that to be exploited.

**Test.** That seed in the model build, which `check-mutations` runs.

**Still open.** With the real cryptography, the seed has another schedule, in which that height takes 13.8 s: with this rule, without it, and with it in a backlog too. The slowest member draws backups for the certificate after 4.3 s.
It then sends its receipt to the standing collectors alone for 7.8 s. Why was not traced further, and no fix was tried. `seed_with_a_false_alarm_before_false_notices_is_timely` is expected to fail.

## Collectors that fail in or just after a stall (open)

In three regions, 3 of 24 seeds exceed 2 s if they fail during the stall, and 9 of 24 just after it. The slowest of each has another cause.

- **During it, 3.4 s.** The resumed member sends its partial signature to dead collectors. The vote quorums of the higher heights meanwhile take over `2 R` each, since their votes need a repair. That counts as a queue, and
  postpones the timers of the lowest height by the full `10 R` (C7). Counting only outcomes of the awaited step was not tried: it changes every overload.
- **After it, 5.1 s.** Three survivors have ten more final heights than the rest, and send no more receipts. The others get one final certificate per timeout of `2 R`, and ask random peers for the history, most of which refuse.

| option for the latter, with the fix above | seeds over 2 s, of 24 | slowest, s |
| --- | --- | --- |
| none | 8 | 6.0 |
| the answer to a retry adds the highest final certificate | 7 | 4.0 |
| and its sender is asked first for up to `pipeline_depth` heights | 7 | 4.3 |

Neither is in the product: the count is within chance.
