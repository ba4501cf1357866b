# Pausing each announced collector halted finality

**Found by.** A model testing large committees on one machine.

**Symptom.** Each member in `collector_indices` was paused as soon as it appeared. With 100 members a height took up to
28 s. With 400, 72 pauses stopped finality for all 200 s observed.

**Cause.** A draw elects about 8 backups, and draws came at attempts 1, 2, 4, 8 and so on. A backup must announce itself
before it can collect, so its ticket is unpredictable but it can still be attacked. Every 8 further faults doubled the
stall.

**Fix.** Rule C13. From attempt 2, the first `f + 1` ranks are targets too, so no `f` faults leave a height without a
collector, however they are chosen. Under overload, and for a log entry, that starts at attempt 4. Each of these
reserves waits `hedging_delay / 24` longer for every earlier one that has signed, which keeps the bitmaps few.

| option | result |
| --- | --- |
| Multiply the winners of each draw by four | Not built. With 400 members it passes `f` at the third or fourth draw, after 2 s. Every member would verify every ticket, and an announcement costs a further one-way delay. |
| Send to everyone, and let a secret backup announce itself with its outcome | Not built. Pausing it after the vote quorum splits the partial signatures among bitmaps. |
| Grow only while `q` members answer | Not built. The probes of 400 members take 50 s per cycle, so a member cannot know that in time. |
| The first `f + 1` public ranks | Chosen. It needs no message and no ticket. |

**Test.** `pausing_each_announced_collector_keeps_finality_within_its_limit` in the simulator's `protocol` tests.

| 100 members, 33 paused | highest latency before | after |
| --- | --- | --- |
| simulator, three regions, 10 seeds of 10 s | 4.87 s | 1.67 s |
| processes on loopback | 2.3 to 28.1 s | 1.30 s |

With 400 members in three regions and 133 paused, two simulated seeds had at most 1.58 s.

**Cost.** In any stall, each retry of the lowest height also goes to the reserves: with 400 members, 134 more messages
per member every 2 s. The height that ends the stall has that many collectors, and so about `6 n (f + 1)` messages.
Committees of up to 24 members have no reserve beyond their 8 ranks.

**Fixed later,** with [bug 100](100-forced-election.md). By reading, the proposers of a view (V3) are also announced before they work. Only forks after a failed
optimistic view have proposers, and each paused one costs one view.
