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

## The load of a lag

**Profile.** `perf` recorded the slow core during a collapse, on a busy machine. For 20 s, a slow member finalized one height, and its protocol thread took 9.0 ms/s: 2.1 to send, 1.1 to receive, 1.0 for agreement passes, and under 0.1 to verify outcomes.
Per second it sent 42 probes and answers, 30 agreement messages, 26 of the ceremony, 22 acknowledgements, and 22 polls and statuses. In a handoff that kept up, control passes took about 2 to 3 of 9 to 11.5 ms/s.

[The patch](slow-host-load.patch) has a switch for each source, enabled by its letter in `X`:

| | change |
| --- | --- |
| `S` | A stalled member repeats its poll of 48 peers only if fewer answer probes, or after 32 s |
| `T` | A probe's timeout follows its path, and a path whose stream was slow too is not compared again for a minute |
| `P`; `Q`; `Y` | Congestion does not double the probes; nor does background traffic; and there are 4 per second instead of 8 |
| `C` | Control passes wait for four times the own queueing delay, up to 500 ms. This bounds the share of background work. |
| `L` | A congested member takes no lease |
| `B` | Messages to all are spread up to six times longer while the quorum has a queue, or finality lags |
| `F`; `H`; `I` | No fallback beside a slow signer; handshakes at low priority; low priority is nice 19 instead of 10 |

Three series ran on a machine of 32 cores without other work, with five to eight runs at once. Each cell has the worst window's p99 in s of three runs.

| series | switches | wiped disks | handoff |
| --- | --- | --- | --- |
| 1 | none | 15, 22, 7.0 | 49, 28, 11 |
| | `H` | 38, 30, 18 | |
| | `HSTPF` | 21, 13, 2.8 | |
| | `HSTPFCL` | 12, 11, 22 | 32, 15, 11 |
| | `HSTQFCLB` | 9.3, 7.9, 6.7 | 35, 38, 10 |
| 2 | none | 17, 9.2, 13 | |
| | `STPCL` | 28, 19, 12 | 17, 12, 12 |
| | `STQCLB` | 25, 8.9, 14 | 14, 12, 14 |
| | `HSTQCLB` | 15, 11, 12 | |
| 3 | `HISTQCLB` | 7.1, 5.8, 30 | |
| | `HIYSTQCLB` | 7.6, 6.8, 11 | 25, 26, 29 |
| | none, and `--control` | 0.4, 18, 15 | 15, 16, 49 |

**Every run but one control failed, and no wiped member got its share. None of the switches is in the product.**

- **The controls fail too,** although they only kill a third. On this machine a slow member's protocol thread needed 5.5 to 8.5 ms/s *before* the fault, of 12.5 and 9.4. The scripts were calibrated at 4.8. In the third run of series 3, the
  machine's own host also stole time. So these runs measure a host with little or no spare capacity, and cannot rank small gains.
- **`H` moves the onset** from the return, at 17 to 19 s, to the refresh's registrations, at 21 to 29 s. With `I` and `Y` too, the first window had 0.9, 4.0 and 4.4 s. But a starved thread then holds its locks longer, and the handoff got worse.
- **The wrong guess** was that the lag's own messages are the deficit. `STQ` removes about a third of them, by count, and gained nothing measurable.

**What is left to try** is the usual cost. About two thirds of a timely member's packets are probes and answers, and its arithmetic is a fifth of its thread. First measure the control's spare capacity on the machine at hand.
