# The reaction to a lag

## Problem

Bugs [147](../bugs/147-retries-multiply-the-cost-of-a-slow-signer.md) and [152](../bugs/152-lags-that-outlast-their-cause.md). A late height caused more work, and what
suppressed that work depended on the probes. They miss a slow signer, take jitter for a queue, and show a real queue only after seconds.

## Decision

Use what agreement itself observes, and let the probes only scale timers.

| evidence | rule |
| --- | --- |
| The source says that it lacks signatures. | Ask the ranked collectors once, and hold one draw if they are fewer than `f + 1`. Further draws, reserves and the streams wait. |
| The suspected source delivers after all. | A false alarm costs 128 messages of one budget, which final heights earn. |
| Slow outcomes keep arriving in a lag. | They restart the timers of the lowest height. This replaces the saturation's `4 R`. |
| A higher height has its outcome. | This one is lost, so neither of those rules delays it. |
| The lowest recent probe is far below the median. | That is jitter, and second copies continue. |

Deleted: `has_long_queue` (no timeouts, no repair), the saturation's delay and its four gates on the repair, three separate budgets, the exemption of log entries, and the least run of an offer.
`is_lagging`, `is_overloaded`, their union `is_backlogged`, `is_saturated` (sole collectors and held repetitions) and the pacing's `is_congested` remain.

## Measurements

Unless stated, these are means of the model build on a shared machine, with [this driver](retry-budget-driver.rs.txt) as a binary of the simulator. Other changes landed meanwhile, so only the
figures of one row compare. With 4 to 12 seeds, a mean drain varies by about 20%, and that of `votes` by half.

| change | scenario | without | with |
| --- | --- | --- | --- |
| A lag counts as overload for retries; the quorum's delay omits non-signers | `wipe`: the slowest height, s | 24.4 | 2.8 |
| The budget, and notices that postpone attempts | `slow`: packets per height over the usual, with stalls of about 1 s | 3.6 | 2.1 |
| All of the second commit | `late`: the same, in a lasting lag | 2.25 | 0.95 |
| Only members that have signed draw tickets | `wipe`, s | 3.2 | 2.7 |
| A member without a share holds view 0 | `wipe`, s | 2.8 | 2.1 |
| Second copies under jitter | `jitter`: drain, s | 30 (13 before this work) | 2.2 to 3.8 |
| No fallback under overload | `onelink`: drain, s | 27 | 18 |
| Slow outcomes restart the timers | `proc`: drain, s | 6.0 | 4.1 |
| Short delays grow by twice the queue, in a lag | `votes`: drain, s | 45 | 40 |
| No lease under overload while a collector delivers | `proch`: late heights, % | 13.8 | 4.6 |
| A retry behind a queue stays in a datagram | `exact7`: drain, s | 26 | 23 |
| A restarted member's first vote quorum opens its pipeline | `recon`: drain, s; seeds of 40 above 2 s | 1.6; 1 | 1.3; 0 |
| A proxy repairs, as a restarted collector is one | `j22`: seeds of 60 above 2 s | 6 | 1 |
| Offers of short runs, and of outcomes that came with a signature | `j22`: seeds above 2 s | 5 of 120 | 2 of 160 |
| A collector's waits ignore a slow signer | `sloss`: mean latency, s | 1.11 | 1.03 |

On processes, with `slow-host`'s scripts (100 validators on four cores of a shared machine), the baseline 68e770c7 against the second commit or its draft:

| scenario | before | after |
| --- | --- | --- |
| wiped disks: p99, s | 44.8, and 43.9 with this work switched off; most heights missing | 4.8, 2.1, 4.7 |
| the same: time to the new shares, s | none | 17, 16, 17 |
| a handoff: p99, s | 4.9 with only the first commit | 2.7, 2.8 |
| `targeted-pauses` of 49: p99 / maximum, ms | 271, 730, 723 / 1,230 | 741, 1,044, 730 / 1,223, and once 2,446 on two busy cores |
| `collector-kills` of 49: the same | 193 / 278 | 183 / 190 |

Those maxima are multiples of the testbed's `STREAM_TIMEOUT`: its subscriber waits 1.2 s at each paused server that it tries. In a run of 400 with a maximum of 3,686 ms, every subscriber of a running server had the first height
after 1.0 s in one fault and 0.34 s in the other. The six of paused servers had it after 1.2, 2.4 or 3.7 s.

The four scripts of bugs 149 and 150 pass, and 159 of the `overload` attack's seeds 0 to 159. Seed 31, with processors at 75%, has 5% late heights.

## Checking a notice

The ranked collectors alone [were too weak a check](../bugs/false-notices-postpone-the-draw.md). The letters are the switches of [this patch](retry-budget-notices.patch). The first column counts the failures in 500 latency seeds
with more liars. The others are packets per height over the usual, beside an honest source, in 4 seeds.

| option | failed | `slow` | `late` |
| --- | --- | --- | --- |
| unchanged | 2 | 2.20 | 1.00 |
| a first draw while the debt is at most 256 (`AL`) | 0 | 1.96 | 1.01 |
| the same, and always one at the second expiry (`AL2FU`) | 0 | 2.56 | 1.32 |
| a first draw while the debt is at most 768 (`HLU`) | 0 | 2.85 | 1.33 |

The product has `AL`, and a draw at the fourth expiry at the latest. That broke three tests of `slow_signers.rs`, whose 22 members have `f + 1` ranked collectors. Such a committee needs no draw, and now has none.
So the cost in that table is that of a larger committee, and those three tests no longer describe one.

With one ranked collector of 7 members, and liars that hold the first ranks and hide their locks, the worst height of 24 seeds fell from 31.4 s to 1.2. With two of 10, it fell from 12.5 s to 1.3.

## What failed

| attempt | result |
| --- | --- |
| An expiry during a notice does nothing | Lying collectors delayed heights by up to 23 s, in 10 of 30 seeds. The check by the ranked collectors must stay prompt, and variants need retries. |
| Notices that slow down from the start | A collector that is paused after a notice is replaced late: 3 to 11 of 36 seeds above 2 s. |
| Any outcome restarts the timers | New heights kept a failed collector of the receipts in place for `10 R`. |
| Subtracting the jitter from `is_overloaded` too | Busy processors look like jitter: `proc` took 8.4 s instead of 3.8. |
| Ending a lag earlier, a second source in a lag, shorter runs | `jitter` stayed at 26 to 30 s. Only the copies mattered. |
| Verifying tickets only at a wide position; a later first retry in a lag; narrow log entries; a longer hold of view 0; longer runs | Within the noise. |
| Charging a peer's requests to the same budget | Not built: a dishonest collector could then use it up. |

## What remains

1. **75% load.** Behind one link, about half of the seeds exceed 20 s: the first retries close the streams to that host, and each reconnection costs more. On processors, about 1 of 12 exceeds 6 s;
   `votes` exceeds 40 s in a third. So those tests keep their 50%. A heartbeat's answer, with a quorum per open height, takes up to a quarter of the bytes, and only a recovery needs those.
2. **A stall of 1 s still doubles the packets** of its heights, since no cheaper check bounds a lie.
3. **The first seconds after 33 of 100 disks are wiped** still exceed 2 s beside a slow host, which then also does the handshakes, polls and registrations. [The trace](slow-host-peak.md).

Two earlier findings did not repeat on da61c8d7, before the draw above: a loss of 1 s at 20 ms rounds took 1.16 s on average and at most 1.6 in 24 seeds, and `liar` at most 1.8 s in 96. Which change
ended them was not traced.
