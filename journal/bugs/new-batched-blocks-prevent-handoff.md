# Blocks that arrived in batches prevented a handoff

**Found by** two models that tested the pacing.

**Symptom.** The chain nodes submitted three or four blocks at a time, and each batch was final within 0.7 s. With jitter or after a change
of route, the epoch carried over on idle links. One stray block of a distant height had the same effect.

**Cause.** The plan measured how far finality is behind by the highest pending height alone. A lag halves the target delay and the
minimum rate of a stream, and hides a [longer route](092-route-change.md). A [backlog](new-backlog-after-restart-of-all.md) leaves an eighth of that rate.

**Fix.** The block of the next height must also have waited for that time (B3).

The table has simulated seeds with the model arithmetic. The handoffs have five of seven members, batches of four and a lead of 150 s.
The last column restarts three of four members on links of about 120 kbit/s.

| option | handoffs with 100 ms of jitter | after a route of 20 ms became 170 | backlogs not drained in 120 s |
| --- | --- | --- | --- |
| single blocks, as a control | 7 of 7, in 55 s | 7 of 7, in 47 s | |
| before | 0 of 7 | 1 of 7 | 1 of 600 |
| the span of a backlog must last 1.5 s; the first fix, withdrawn | 2 of 7 | 1 of 7 | 11 of 600 |
| that, without the halving | 7 of 7, in 107 s | 7 of 7, in 100 s | |
| the wait of the next block, with a backlog from 2 s | | | 8 of 600 |
| **the wait of the next block** | 7 of 7, in 57 s | 7 of 7, in 48 s | 2 of 600 |

**Test.** `batched_blocks_prevent_no_handoff_under_jitter`, `batched_blocks_prevent_no_handoff_after_a_change_of_route` and
`stray_block_of_a_distant_height_is_no_lag`.

**Cost.** After a burst or a restart, the pacing reacts to the lag 1 s later, and to the backlog 1.5 s later.

Jitter still slows a handoff where heights really take about 1 s, as on routes above `max_round_trip`. With a round trip of 300 ms and up to 150 ms
of jitter each way, 6 of 7 ended, in 126 s, and 1 of 7 with batches. Without the [halving](095-ceremonies-sustain-backlog.md), all did, in 107 and 113 s.
With 80 ms and 100 ms of jitter, the halving changes nothing.
