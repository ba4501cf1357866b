# One lying upstream controlled a relay's status page

**Found by** a tester of 0.4.0. Beside a healthy upstream, `"ceremony": {}` froze the verified figures, `"genesis_time_ms": 0` showed a stall, and a huge `max_block_interval_ms` hid one.

**Cause.** The relay forwarded any JSON of its first upstream, and the page rendered that before its verified figures.

**Fix.** A status with other types is not forwarded. The intervals are the lower median of the live upstreams, and the genesis time needs a majority; without it, the page
measures ages by their arrival. The page renders what it has verified first. Letting a verified advance outrank the schedule was no option: it would hide a finality that advances late.

**Two upstreams.** A liar could still shorten the block interval, and the page then reported a stall between blocks over 5 s apart. The upper median would let it hide a stall instead, and each can claim problems,
so only the relay's own heights break the tie. It takes the upper median if pauses of 2 s more than the lower one fill half of the time of its last 256 advances, without the longest.

**Limit.** The liar wins until the relay has seen two such pauses. After two stalls within 256 advances, it can stretch the interval for as many more.

**Tests.** `one_upstream_can_neither_stretch_nor_shift_the_schedule_nor_forward_other_types`, `one_of_two_upstreams_can_neither_shorten_nor_stretch_the_block_interval`, `usual_pause_is_that_between_batches_and_no_single_stall`.
