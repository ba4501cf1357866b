# A second collector of a region, and a proxy, stayed forever

**Found** by tracing `collector_that_was_replaced_during_a_stall_leaves_one_in_its_region` on other seeds.

**Cause.** Members of a slow region name two sources, and jitter decides which delivers first. So each of two nearby collectors was needed at some height of every second, which
restarted its time until a resignation. Likewise, one copy in 2 s that arrived a microsecond before the source's kept a proxy. Each costs a signature per member and height.

**Fix.** The time until a resignation runs on while a nearby collector is active. A proxy's copy counts only if no other follows within `T / 8`.

**Tests.** `collector_resigns_if_it_takes_turns_with_a_nearby_one`, `copy_that_another_follows_at_once_keeps_no_proxy`.
