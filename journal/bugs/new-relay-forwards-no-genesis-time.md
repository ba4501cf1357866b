# A relay with several upstreams forwarded no `genesis_time_ms`

**Found by** the tester of the fix in `new-lying-upstream-controls-status-page.md`, which caused it. Behind three honest validators whose blocks arrived 10 ms apart, the field was in 0 of 30 statuses; in 0.4.0, in 30.
The relay's page then shows no latency, and cannot notice a finality that advances late.

**Cause.** The relay required a majority with the same value. But each validator estimates its own, in milliseconds.

**Fix.** It forwards the upper median, if most estimates are within 2 s of it. That is below the 5 s after which the page reports a stall.

**Cost.** One of two upstreams can lower the displayed latency by up to 2 s.

**Test.** `forwards_the_median_of_genesis_estimates_that_nearly_agree`.
