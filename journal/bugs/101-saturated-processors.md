# 400 members on shared processors exceed 2 s (partly open)

**Found by** models that ran 400 validators on one machine with 32 cores.

**Symptom.** `complaint-storm`, `bad-partials`, `targeted-pauses` and `power-loss` keep the limit. These do not, each in one run.

| input | result | processor time, from the validators' metrics |
| --- | --- | --- |
| a burst of 30 blocks | 2,982 ms | A round costs 8 to 10 core-ms per validator, so 30 cost 96 to 120 core-seconds, or 3 to 3.8 s of the machine. C9 saves a part. |
| `rolled-back-disks` | p99 3,042 ms in one window; heights 175 to 180 were late | 133 members started at once. The two surrounding windows of 10 s used 280 core-seconds instead of 148. The difference is 4 s of the machine, and the late heights span 4.6 s. |
| `handoff-kills` | p99 2,109 and 8,892 ms in two windows; one of two handoffs | From 130 to 160 s, a handoff that a power loss had interrupted used 843 of 960 core-seconds. The heights after its CarryOver took up to 4.4 s. The next power loss waited for height 320, so it came 3.8 s late, and the 8.9 s include that outage. |
| `oversized-chunks` | p99 3,447 ms in the first window | The chain started 2.0 s after the first anchor, and the 267th share was derived after 5.6 s. |
| hosts with one core for 17 validators | no genesis | not traced |

**Cause.** All validators share the processors, so a restart or a ceremony of some takes time from the quorum. With 130
validators on 5 cores, a profile of the restart is flat: 36% protocol threads, 17% storage threads, which load the keys, 15%
handshakes of the Certification lane and 14% the Background lane. No function has 4%.

**Not a regression,** as far as one run each at that size shows. The window of the restart used 24 core-seconds both at af20bb4 and with
reserves, small segments and restoration; p99 was 871 and 1,025 ms. One new cost was found by reading, and not measured:
after a restart of all during a ceremony, every member announces at the CarryOver that it is restored, in 160,000 paced messages.

**Not attempted.** A lower priority for handshakes would free at most 15%, and delay the connections that a quorum may need.

**A search for timers and retries** used 64 validators on 5 cores, which is as many per core as 400 on 32. Each row is one run at 33a99b8, on a busy machine.

| scenario | data | worst window's p99 | handoffs | first certificate after an outage |
| --- | --- | --- | --- | --- |
| `rolled-back-disks` | a shared disk | 319 ms | 1 of 1 | |
| `handoff-kills` | tmpfs | 232 ms | 3 of 3 | 1.2 to 2.0 s |
| `handoff-kills` | a shared disk, beside builds | 19,650 ms | 2 of 3 | 1.9 to 12.3 s |

So no timer delays either scenario at that size. In the third run, the validators used at most 3.8 of the 5 cores, and steps took five times as
long before any fault, so the disk is the likely cause. A slow sync delays no probe, so C10 does not see it. `rolled-back-disks` on 2 cores never caught up; its usual load alone needs 1.2 to 1.6 of them.

What differs at 400 is the work that grows with the pairs, which is six times as much per core. A [restart of all](../design/mass-restart.md) costs 100 core-seconds, or 3.1 s
of the machine, and the restart of 133 cost 132. Neither fits in 2 s, even with no other work. The rules for [lasting backlogs](new-backlog-after-restart-of-all.md)
apply after such a restart, and were not measured at that size.

## Both scenarios at cdca1e5

Each ran once, with 400 validators on 32 otherwise idle cores and one disk. The validators used at most 30 cores in any 10 s, and usually 25 to 28 when saturated.

| input | result | processor time |
| --- | --- | --- |
| `rolled-back-disks` | p99 3,286 ms; heights 175 to 183 were late, all within 7 s of the start of the 133 | By 13 s after it, the restarted members had used 117 core-seconds. The other 267 used 12.6 cores instead of 5.5 in the last 10 s of those. |
| `handoff-kills`, the handoffs | 0 of 3 | A handoff without a fault adds 336 core-seconds, and takes 18.6 s. In the first two interrupted ones, the validators used 720 core-seconds in 26 s and 913 in 34 s from the restart, and the lead was 40 s. |
| `handoff-kills`, the latency | p99 5,436 ms, after the fourth outage; its first certificate took 12.6 s, and its backlog 20.7 s | 293 sampled validators used 23.1 cores from 6 to 16 s after it, which is 31 for 400. |

The other five outages of `handoff-kills` had a first certificate after 4.8 to 7.2 s, and those of `power-loss`, without a ceremony, after 3.3 and 4.0 s.
The logs and the metrics of every 10 s show no timer that delays either run. Three further causes are leads, not measurements:

- A step took 62 ms or more with 6 cores in use, probably in syncs of the one disk. Backlogs mostly drained at 5 heights per second. The testbed
  submits one block at a time, and each reply waits for up to two commits, which would explain that rate.
- In the fourth outage, the protocol threads of 22 validators answered no status request for a while. They may have been the collectors, each of
  which gets 8% of a core among 400 runnable threads.
- A refresh was due after that outage, and its registrations open the Background lane of every pair while the backlog drains. Version 0.1
  [held them](../design/mass-restart.md#changes), which gained about 0.6 s. That was not tried again.

## Both scenarios on a tmpfs

Each ran once at 68c4377, with 400 validators on the same 32 idle cores, and passed every verdict.

| scenario | worst window's p99 | at cdca1e5, on one disk | mean step | handoffs |
| --- | --- | --- | --- | --- |
| `rolled-back-disks` | 458 ms | 3,286 ms | 18 ms | 1 of 1, in 13 s |
| `handoff-kills` | 265 ms | 5,436 ms | 21 ms | 3 of 3, in up to 32 s |

After the six outages of `handoff-kills`, the first certificate took 2.3 to 3.4 s, and the backlog at most 1.4 s more.
So the processors suffice for both, and the cause above was a wrong guess for them. The likely one is the disk that 400 validators shared,
with nine syncs per height each. The builds differ too, so this is no controlled comparison.

At 384ef21, `rolled-back-disks` ran once on each. The worst window's p99 was 477 ms on the tmpfs, and 7,937 ms on the disk, where a step took 161 to 201 ms.
So the disk is the cause. That is also worse than at cdca1e5, perhaps because a signature now [waits twice on a slow disk](../design/journal-copies.md#waiting-twice-on-a-slow-disk).
`handoff-kills` passed on the tmpfs with 2 of 3 handoffs, which is what it requires. Whether the new confirmation round cost the third was not traced.

Holding a refresh's registrations was not tried, since these runs keep the limit without it.

**Test.** `burst_of_30_blocks_drains_within_the_latency_limit_on_shared_processors` is expected to fail. At 25% instead of 35%, it drains
in exactly 2.0 s, and on idle processors in 0.1 s.
