# Full-scale runs

`docs/performance.md` has the current figures. This entry has the baseline, and what the runs found.

## Baseline: 5b4980f

`pelagic bench --devnet --validators 400 --heights 600 --epoch-length 43200 --churn 0 --phase-window-ms 4000` on 32
Zen 5 cores: 600 consecutive heights, p50 115 ms, p99 172 ms, maximum 211 ms, 1.61 core-seconds, 805 KiB and 1,208 fsyncs
per height, 43 MiB per validator with a peak of 52 MiB. A 40-validator test and idle-priority builds shared the machine.

Commits up to d31bd95 cut the median and the steady memory, but **not the CPU**: a tuning run gave 1.12 core-seconds per height, and
three alternating runs on the idle machine gave 1.39 to 1.64 against the baseline's 1.39 to 1.52. Those runs start
within seconds of the genesis ceremony, so they may include the release of its memory. That was not separated.

## What a handoff of 40 costs

On 24 machines at 5c36164: 8.5 s, about 1.3 core-seconds and 17 MiB sent per validator, and a peak of 62 MiB. CPU and
bytes are one host's totals over 240 heights with two handoffs, less the steady rate, divided by its 17 members;
they include the start of the joiners. At bc3c42a, over 120 heights with one handoff: 0.75 core-seconds, 17 MiB sent and a peak
of 48 MiB. Dealings now go out more slowly, and a handoff takes 13 to 15 s in three regions.

In three regions at 5b4980f, each Open raised the latency from 325 ms to between 1.1 and 2.0 s. With paced dealings, the
pull fix and the disk gate together (ca6ef83), it rose to about 750 ms. When the delays were first switched on, the
committee moved to a collector in the far region (570 ms), left it after 8 heights, and stayed at 325 ms.

## All scenarios, on 16 machines each

One machine without IFMA failed most scenarios on time (`testbed.md`), so they ran in per-host mode, unchanged.

| Commit | Scenario | Failure | Cause and fix |
| --- | --- | --- | --- |
| 51ef9bb | `exact-quorum` | No handoff | Every voter needed every joiner's registration, and asked a sample of 48 of 134 unheard members, 133 of them dead. It now asks all (28bd490). |
| 51ef9bb | `cheating-dealers` | Seven members without a share | They started after the genesis window, so only 260 honest dealers had shares. Genesis now waits four windows (837aa17). |
| 51ef9bb, 837aa17 | `false-accusers` | Validators stopped, and so kept a superseded share | Two job queues wrote one blob through one temporary file (d31bd95). The simulator's store has no temporary files, so 100,000 seeds could not find it. |
| d31bd95 | `false-accusers` | A window with p99 2,312 ms; it was 1,899 and 1,887 ms before | Probably a saturated downlink (`ceremony-interference.md`). |
| 51ef9bb, 837aa17 | `handoff-kills` | Restarts of 14 to 18 s and no handoff; then 9.5 to 12.4 s and one of two | Every pair connected twice (`mass-restart.md`). |
| 9b5dbb4 | `turnover` | Two windows with p99 2.4 s | Dealings saturated the downlink of the clients' host (`ceremony-interference.md`). |
| bc3c42a | `wiped-disks`, on one machine; it had passed on 16 | A window with p99 9.7 s | The refresh opened 2.3 s after the restart, and a second one was still running when the quorum needed the wiped members. On 16 machines, a failed log view had delayed the Open by chance. A refresh now waits 6 s for more requests (77e4bda), and one sufficed: it was activated 22 s after the restart. |

At 837aa17, 17 passed, and at 9b5dbb4, 18. At bc3c42a all 19 passed in their first run: the 12 with ceremonies or disk faults on 16 machines, and the
other 7 on one machine. Each cluster had other machines, so `turnover`'s pass does not prove that the same slow host would have passed.
`forks` had a window of 1,721 ms on 16 machines at 9b5dbb4, and was not repeated there after `deadlocked-views.md`.

`rolled-back-disks` had the highest memory peak both times: 75 and 66 MiB. In the second run the median validator peaked at
41 MiB, and the highest twelve were all archivists, which encode the 10 MB archive beside the 16 MB of dealings. Shortening the allocator's decay
was tried (`ceremony-interference.md`). Writing the archive piece by piece later lowered the peak to 45–47 MiB (`archive-streaming.md`).

## One site

The medians on 24 machines were 43.5 ms at 8e44452, and 47.7, 51.8 and 49.2 ms at bc3c42a on other machines, where the baseline had 58 to 60 ms.
There, 100 validators needed 31 ms, although their work is 9 core-ms per 4-core host. So about 30 ms is the fixed cost of seven
tunnel crossings, two commits and the collector's work. The 400 validators' 33 core-ms per host take at least 8 ms more.

## Thirty minutes in three regions

A 15-minute rehearsal at ca6ef83 cut off 133 validators but left the cheating dealer connected. That is 134 faults, and the
epoch carried over, as it must. Later runs cut off the dealer's host among the 133.

The first full run, at 51ef9bb, passed P1 to P6 with p99 758 ms, a worst window of 1,485 ms, and 1,056 ms with 133 cut off. The first two partitions of region C missed their
handoffs by seconds, and the third began during Derive. Region A's client machine was lost halfway, with its record.

In the run at bc3c42a, with one host's disk capped, or one host missing from A or B, the median rose from 260 to between 400 and 680 ms, because the quorum then needs region C.

### Repeats at d4e2f34

The 30-minute run was not repeated, for lack of machine time.

**Hosts with one core** would have fitted. The run failed P6 without any host fault, and was stopped after two minutes: heights took up to
10.9 s in the first handoff, which carried over. With 17 or more validators on the core, the sampled host's load average was 18. The tunnel and
the host's own services used about as much processor time as the validators. No older build ran on such hosts for comparison.

**Hosts with four cores, for 330 s,** with each fault once, and each region's relay and clients on one core. P1 to P5 passed, both
completed epochs changed the committee, and 440 disks had the last final height after the power cut. The latency verdict **failed**: p99
was 861 ms, but 2,250 ms in the window in which 133 validators were cut off. [failover-timers.md](../design/failover-timers.md) has the cause and the
fix, which has not run on several machines.

## Two million subscribers

| Layout | Result |
| --- | --- |
| 50,000 on one 8-core machine, their relays on another | 186,681 heights missed. The tunnel's one thread was at 98%, and each relay at 10%. |
| 62,500 and their relays on one 8-core machine | None missed, but 8.4 s added at p99, with 88% of the cores busy. |
| 25,000 and their relays on each of 80 such machines, at 5b4980f | None missed; 147 ms added at p99, 63 relay cores. |
| 31,250 on each of 64, at bc3c42a | The recorded run. |

Subscribers across the network would have needed about 320 machines, for the tunnel's sake.

## Growth

1,000 validators on 24 machines of 4 cores took 118 s to reach Open, and had not finished genesis at 170 s, when the run was
stopped. On 64 machines they finished in 59 s. Connections and dealing bytes per validator grow with `n` and `n^2`.
A run with 50 ms rounds, which started right after a first attempt at 1,000, did not finish genesis within its 25 s.
