# One slow source, or a long round trip, paced a whole catch-up

**Found by** a model testing the core, on real processes.

**Symptom.** The quorum waited for a member that lacked 7,200 heights. With one peer limited to 40 kB/s, 5 of 12 stalls lasted 44 to 50 s
instead of 1 s. With round trips of 220 ms and BBR, each lasted 35 s.

**Cause.** A page doubled only within `T`, but its source was kept up to `2 T`. Between the two, every page had 64 heights and the same source.
By reading, a distant source was also dropped after any page that had waited for its handshake.

**Fix.** A page doubles if it would then take at most `2 T`, counting the round trip once. A source is replaced after three pages that keep the
size below the largest; a fast page does not reset that count. The stalls are now 0.8 to 4.6 s in eight runs, and 7.5 and 8.4 s at 220 ms.

**Tests.** `source_that_keeps_its_pages_small_is_replaced` and `page_of_a_distant_source_reaches_the_largest_size_after_a_slow_handshake`.

**Cost.** A source that is slow, but within its timeout, gets three pages instead of one. One that serves 512 heights in `2 T` is still kept.
