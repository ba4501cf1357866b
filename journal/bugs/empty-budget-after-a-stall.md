# The first height after a long stall awaited the retry budget

**Found by** a tester, in the simulator: `f + 1` of 100 members stop for a minute with every standing collector, and ten return. The first height took 7 to 10 s, and 1.8 s on 68e770c7.
With 64 or 100 processes on three shared cores, both builds took 5 to 7.4 s, for a reason that was not traced. So only the simulator shows it.

**Cause.** The stall's attempts keep the debt at its limit (C13). In a lag, the vote quorum ended the height's width, so the next two steps went to the failed collectors.
Each then waited until time had repaid an attempt, whose cost grows with `f`.

**Fix.** A height with reserves stays wide: 1.5 to 2.1 s. A false alarm still ends that. Overload seeds 32 and 112 of the first 120 fail with the fix, and also without it.

**Test.** `long_stalls.rs`, whose attempts cost as much as those of 400 members: 17 s before, 1.4 s after.
