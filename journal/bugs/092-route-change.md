# A longer route was taken for congestion

**Found by.** A model testing the transport.

**Symptom.** After round trips rose from 20 to 170 ms, 7 of 31 members stayed at the minimum rate on idle links, and the
epoch carried over.

**Cause.** The base round trip is the minimum of 5 to 10 minutes, and the brake never asked whether braking had helped.

**Fix.** The lowest delay of 5 s at the minimum rate is attributed to the route of every path. That needs finality to
keep up, and stops at `max_round_trip`, for which the timers are designed. A path's next lower sample takes it back.

Resetting the bases was rejected. With 400 members the brake would be blind for a cycle of 25 s, and the new bases would
include the queue that formed meanwhile.

**Test.** `handoff_ends_on_idle_links_after_a_change_of_route` and
`route_delay_is_limited_and_ends_with_a_lower_sample`. The real handoff takes 11.2 s, as it does with the long routes
from the start.

**Cost.** None measured: ten seeds of `small-handoff` took 34.6 s before and 35.0 s after, with at most 0.48 and 0.51 s
of latency. That comparison includes the fixes of bugs 90, 91, 98 and 99.
