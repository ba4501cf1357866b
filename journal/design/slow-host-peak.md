# The peak beside a slow host

**Problem.** After 33 of 100 disks are wiped, heights beside a slow host still exceed 2 s. The expected failure is `wiped_members_get_shares_beside_a_slow_host_while_finality_keeps_its_limit`.

**Trace.** Two runs on a machine with load averages of 150 to 400 had a p99 of 7.4 and 11.3 s. A slow member has 12.5 ms/s. Its threads in the second run, in ms/s:

| seconds | what happens | protocol | listener | storage and journal | arithmetic | datagrams sent per second |
| --- | --- | --- | --- | --- | --- | --- |
| 3 to 9 | no fault | 5.1 to 7.0 | 0.2 | 0 | 0 | 26 |
| 13 to 18 | the third returns | 7.6 | 3.5 | 0.2 | 0 | 80 |
| 18 to 30 | the backlog drains | 8.7 to 9.4 | 0.5 | 1.0 to 1.5 | under 0.2 | 48 |
| 34 to 52 | the refresh | 8.1 to 9.6 | 0.6 | up to 0.4 | 0.6 | 37 |

From second 11 to 21, that member finalized 0.7 of 2 heights per second. Per second, it sent 47 datagrams of probes and answers against 16, and on streams 30 agreement messages, 28 of the ceremony, and 22 polls, statuses and inventories.
By estimate, the return costs it 80 ms, which is 15 s of its spare capacity, and arrives within 5 s. In the first run, timers took 2.3 to 2.8 ms/s of the mean state machine from then on, against 0.3 before.

So the peak is the returning members' one-time work, which shares a thread and a priority with agreement. The slowest height's critical path had 3.0 s before a slow member's vote, and 1.9 s in one slow member's partial signature.

**Attempt.** [One build](slow-host-peak.patch) delays control passes by twice the queueing delay (`C`), lowers the listener's priority (`H`), and keeps datagrams beside a slow signer (`F`). Its one run, with all three, had 11.4 s.
That shows nothing: it was 5 s late before the third returned, and at such load averages [a control](../bugs/151-ceremonies-starve.md) fails too. A second run, at a load average of about 130, had 24.0 s and 38 missing heights. None of it is in the product.

Without those switches, the same build had 11.6 s with wiped disks and 16.9 s in the handoff, in one run each at that load. It has [the draw that checks a notice](retry-budget.md#checking-a-notice), which the two traced runs lack.
These runs cannot separate that draw's cost from the machine's load.

**Not tried.** A receiver that spends a bounded share of its time on the Background lane while finality lags; returning members that spread their invitations and key confirmations.

## On an idle machine

8ce4db71 and 44703158 alternated three times on an idle machine of 32 cores, with four per run. No run ended its ceremony, and all 18 failed.

| the worst p99 in s, and the missing heights of 130 | 0.4.0 | now |
| --- | --- | --- |
| wiped disks, 80% stolen | 36.4 (61), 46.1 (82), 41.1 (74) | 7.2, 11.5, 11.7 (none) |
| handoff, 85% | 42.8 (83), 22.1 (30), 11.6 (13) | 10.8 (4), 13.9 (10), 9.0 (0) |
| handoff, 70% | 0.59, 0.40, 0.46 | 0.29, 0.34, 0.31 |
