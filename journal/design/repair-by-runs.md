# Repair by runs, and what remains of the reaction to a lag

## Problem

Bugs [149](../bugs/149-backlog-never-drained.md) and [150](../bugs/150-repair-one-height-at-a-time.md): recovery took one timer per height, and a lag sustained itself. A repair must not cost more
when the cause is a slow member, which to a collector looks the same as a loss.

## Results

Release builds of 8ce4db71 and 7ec24386, alternately, on 32 otherwise idle cores, each scenario on its own 4 to 8. The latter also has this round's other fixes. The machine's host stole much time in the second run of 0.4.0 and the
first two of the new code; there the 5 ms scenario lagged before its burst, and gave no result.

| scenario | 0.4.0 | now |
| --- | --- | --- |
| burst at 5 ms: the lag after a minute, s | 13.2, none, 8.1 | none, none, 0.0 |
| burst under jitter and 1% loss: late heights of about 310 | 289, 295, 292 | 0, 0, 0 |
| loss of 1 s at 20 ms: the slowest later height, s | 10.5, 15.1, 12.1 | 1.3, 1.4, 1.3 |
| return after 5,000 heights: the stall, s | 48.7, 51.8, 47.8 | 3.1, 3.8, 3.8 |
| `baseline`, 64 members: p50 in ms | 60, 65, 60 | 69, 67, 61 |
| the same: core-ms per member and round | 5.0, 5.7, 5.2 | 6.0, 6.2, 5.3 |
| `collector-kills`: p99 in ms | 210, 227, 207 | 250, 227, 198 |

Only the third pair ran without stolen time. On a shared machine, a test build passed the 5 ms scenario 3 times in 3. In the simulator, with 31 members in three regions at 100 ms and three seeds, `no-faults` is unchanged, and `crashes`, `leader-crash` and `collector-crashes` keep p50 and p99 within 1 ms.
Of overload seeds 0 to 199, 0.4.0 fails one, and this code passes 199. Seed 32, which 0.4.0 passes, still had over 1% of late heights after 2,000, and was stopped; that is untraced. 600 other seeds pass.

Each change by itself, in one run of a test build on a shared machine:

| scenario | change | result |
| --- | --- | --- |
| 5 ms | only the sender's pace; only the repair | each passes |
| jitter | only the repair; only the two deleted rules | 95 of 327 late; 311 of 331 late, 2 s behind |
| return | only concurrent pages; only the least upload rate | 5.1 s; 49.1 s |

So the least upload rate gained little: 4.6 s with both. It stays because two braked sources can send only 124 kB/s, but no run needed it.

## Options for the repair

| option | outcome |
| --- | --- |
| The member repeats its whole run after a timeout | Not built. Behind one slow signer, every member would double its traffic. |
| The collector sends a silent member the whole run | Not built. It doubles the load of a slow link. |
| **An offer, answered by a list; and a probe of the tail** | An offer queues behind the outcomes, so a slow member lacks nothing when it reads it. |
| That, also under saturation | Worse. The exact quorum on lossy links at 75% failed 6 of 31 runs instead of 4 of 100, and the slowest links 5 of 11 instead of 5 of 37. Without saturation: 2 of 61, and 0 of 18. |
| That, also for short runs | Two directed tests failed, narrowly, probably by their new schedules. From four heights on, 500 ms rounds rarely use it. |

## Options for the jitter

17 of 25 members, 2% loss, round trips of 40 to 240 ms, three seeds of the model build, all with the repair. The burst had 100 blocks in the first five rows, and 60 in the others.

| option | median latency afterward, s |
| --- | --- |
| neither rule deleted | 1.5 to 2.4, after about 20 s |
| saturation ends with the backlog | the same |
| twice the period of the depth | the same, after 6 to 12 s |
| no saturation by a deep backlog | 1.3 to 1.9, after 6 to 12 s |
| a lag ends with its backlog | 0.6 in two seeds, 1.8 in one |
| **both deletions** | 0.6, after 6 to 18 s |
| second copies in a lag, unless the queue is long | 0.6 to 1.3, within 6 s, and 55% of the packets |

The last is the fastest, but it would double the bytes on a link whose queue overflows below 250 ms. The simulator cannot show that: its `has_loss` ignores what queues drop.
The first guess, that `is_overloaded` stopped the copies, was wrong; `is_congested` does.

## What remains

[A later entry](retry-budget.md) deals with items 1, 2 and 4.

Traces are `PELAGIC_SEED_OFFSET=<1,000 times the run>` on the model's test binary, which `measure-failure-rates` builds.

1. **A lag still has two stable states.** Its narrow steps take 1.8 s under jitter and 2% loss, and it ends only below 1 s. `burst_drains_under_jitter_and_loss` stays there in run 1 of 9. Ending a lag at
   three quarters of `lag_depth` left it in three of three seeds, but was not tried on the other tests. Redundancy that follows the cause of a loss would be better.
2. **The deleted saturation had a use.** `throughput_does_not_fall_as_the_overload_grows` fails 3 of 4 runs of five seeds instead of 1 of 4. In run 1, seed 0 falls from 10.8 to 8.2 heights/s with only that
   deletion. It needs a signal of capacity that jitter does not give, such as a depth that grows without more throughput.
3. **[The failure rates](../measurements/failure-rates-0.4.md) are otherwise about the same,** so any redraw still breaks about three tests. Only `backlog_drains_beside_ceremonies_on_the_slowest_links` seems better. Start with
   `restart_within_a_burst_…`, `reconnection_repeats_…` and the count ratios. The 75% load of 0.3.0 is not restored.
4. **A saturated member still repairs one height at a time,** and one late sample saturates it for the whole lag. `is_saturated` gates the repair in four places; a budget that final heights earn should replace it.
5. **The simulator still lacks** the compressor, probes on the stream, which hid the retransmitted sample, and TCP's tolerance of reordering. A jittered catch-up takes about five times as long there as on processes. It also runs
   one pass over every open height per message, so 256 of them cost six core-seconds per second.
6. Nothing here ran with more than 64 members, or with a dishonest peer that uses the two new messages. Bugs 147, 151 and 152 are untouched.
