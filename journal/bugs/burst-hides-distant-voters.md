# A burst hid the distant members from a collector

**Found** by tracing `burst_of_40_blocks_in_three_regions_…`, which failed on 44 of 100 seeds with up to 181 messages per height.

**Cause.** A subscription lasted for the heights of `4 R` at the chain's own pace, which is four at 500 ms. In a burst, a distant region trails by dozens. A collector then saw only `q`
voters, took that for an exact quorum (C5), and combined its own bitmap at once. Each such height had two variants, and the main source also served the "unknown" region.

**Fix.** A subscription also lasts `4 R` of time. The worst of 25 seeds has 168 messages per height. `keeps_the_sources_of_the_newest_height_for_a_limited_time` and that test show it.
