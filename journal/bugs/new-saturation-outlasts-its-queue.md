# A saturation outlasted its queue, and random loss then sustained the lag

**Found by** a run of 1,000 members at 200 ms on 24 hosts, with 37471428.

**Symptom.** From one queue in a handoff on, finality made about 2 of 5 heights per second, and fell 270 s behind. It stayed there after the handoff, on hosts that were 20% busy.
Single votes took 3 to 11 s to reach their collector.

**Cause.** A member stayed saturated until the lag ended, and since [the retry budget](../design/retry-budget.md) a saturated member sends no second copies. With 667 needed members and 0.2% loss,
three of four steps then lose a signature, and as many an outcome. Each awaited a repair, and a collector gave up after six requests or 3 s. The members' retries had no budget left.

**Options.** 33 of 49 members with 4% loss, after a lag of 10 s; one seed of the model build.

| option | the lag every 5 s |
| --- | --- |
| unchanged | 14, 19, 23, 26, 29 |
| copies under saturation | 14, 19, 24, 29, 33 |
| copies beside a slow signer | 14, 17, 20, 23, 26 |
| both | 14, 17, 12, 0.4 |
| the lowest height's repair never ends | 14, 16, 19, 21, 24 |
| all three | 14, 0.6 |
| a saturation ends 4 s after its queue | 14, 15, 0.4 |

Copies under saturation and beside a slow signer without overload, with the endless repair, failed `throughput_does_not_fall_as_the_overload_grows`.

**Fix.** A saturation ends `16 R` after its queue, and the repair of a step's lowest height never ends.

**Test.** `saturation_ends_on_lossy_links_after_its_queue_has_drained`.
