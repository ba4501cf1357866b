# One lying upstream controlled a relay's status page

**Found by** a tester of 0.4.0. Beside a healthy upstream, `"ceremony": {}` froze the verified figures, `"genesis_time_ms": 0` showed a stall, and a huge `max_block_interval_ms` hid one.

**Cause.** The relay forwarded any JSON of its first upstream, and the page rendered that before its verified figures.

**Fix.** A status with other types is not forwarded. The intervals are the lower median of the live upstreams, and the genesis time needs a majority; without it, the page
measures ages by their arrival. The page renders what it has verified first. Letting a verified advance outrank the schedule was no option: it would hide a finality that advances late.

**Limit.** With exactly two upstreams, a liar can still shorten the intervals. On a chain with blocks over 5 s apart, the page then reports a stall between them, with the true age.

**Test.** `one_upstream_can_neither_stretch_nor_shift_the_schedule_nor_forward_other_types`.
