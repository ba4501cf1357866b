# The fifth height after a start waits for the first (open)

**Found by** restoring `long_round_trips_…`. In 4 of 24 runs, height 5 takes 4.0 to 4.7 round trips, for a limit of 4. On 0.3.0, none of 22 does.

**Cause.** Since 0.4.0, only four heights are open until one is final (C9). A height without standing collectors costs several times more, and no member knows its link's capacity yet.

| attempt, without a lag | `long_round_trips_…` | `throughput_does_not_fall_…`, on its own seeds |
| --- | --- | --- |
| none | 4 of 24 seeds fail | passes |
| the first vote quorum ends the limit | 0 of 60 | four of five fail: 11.25 heights/s fall to 9.2 |
| it raises the limit to 8 | height 9, in 8 of 14 runs of 12 seeds | one fails: 12.45 to 11.2 |
| a quorum of height 4 within `1.5 R` ends it | 12 of 12 such runs | fails: 11.95 to 9.85 |

Both tests have short rounds on long routes. Only the link's capacity differs, and it shows only once the further heights have filled it. The limit stays, since a lower throughput under overload is the greater harm.

**Test.** `first_heights_on_long_round_trips_take_four_round_trips`, which is expected to fail.
