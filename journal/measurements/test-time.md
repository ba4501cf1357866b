# Time of the test suite

**Problem.** `cargo test --workspace` should take under 10 minutes on 2 cores, build included. The build alone took 1,160
core-seconds. Figures are single runs on a busy 32-core machine with IFMA, unless noted.

## Build

| `pelagic-protocol` at `opt-level = 1` | core-s |
| --- | --- |
| line tables, incremental, 256 codegen units | 67 |
| not incremental | 59 |
| and no debug information | 49 |
| and one codegen unit | 37 |
| **incremental, no debug information, `lto = "off"`, 16 units** | 36 |
| `opt-level = "z"`, 4 units, not incremental; its run time was not measured | 26 |

| core-s | build | process tests | scenarios |
| --- | --- | --- | --- |
| the profile of 0.1 | 1,160 | 192 | 429 |
| `opt-level = 0` except for arithmetic | 650 | 354 | 821 |
| **the row above in bold, and 12 rarely run crates unoptimized** | 760 | 201 | 375 |

The guess that only the arithmetic needs optimization was wrong: without it, a validator's cost per round rose from 5.6 to
15.1 core-ms, spread over hundreds of functions.

## Concurrency

The tests of real networks mostly wait for rounds, so more test threads looked free. They are not. On two idle cores without
IFMA, a scenario takes about 0.7 cores. With 4, 6 and 8 threads, 3, 8 and 9 scenarios failed within 200 s. Failures on the
busy machine show the mechanism: the network falls up to 16 s behind, and then finalizes its backlog faster than real time.
The handoff lead is counted in heights, so CarryOver followed the Open after 1.3 s instead of 7 s. The default of one
thread per core stays.

With two threads on those cores, `handoff-crash-points` missed its handoff once without a backlog. Its two restarting
members can extend each of the three waits, so the protocol's bound is 6 s plus computation, of 7 s available. That cause is
inferred from runs with 60 ms rounds, in which the Open alone took about 2 s. Given enough cores, 12 of 12 runs passed. The
test now runs without other scenarios beside it. With all 16 core pairs of the machine without IFMA busy, it passed 30 of 30
runs alone on a pair, and 13 of 50 beside `false-accusers`, which itself then missed its handoff in 12 of 32 runs. So two
scenarios can still overload two slow cores.

Those runs also exposed a race in the testbed. A validator that reached a crash point just before the fault ended was
reaped after it, counted as an unexplained exit, and never restarted. It then kept its old share, which failed P2.

## Result for 0.2

The target is missed. On two idle cores without IFMA, with the parts timed separately:

| part | seconds | core-s |
| --- | --- | --- |
| build | 343 | 653 |
| process tests | 260 | 272 |
| testbed | 370 | 522 |
| simulator | 142 | 276 |
| other crates | 126 | 129 |
| total | 1,241 | 1,852 |

One whole run on two cores of the busy machine passed in 20 minutes. Two cores supply 1,200 core-seconds in 10 minutes, so no schedule reaches the target without removing tests.

## Concurrent CI stages

`.ci/run` ran its steps in sequence, in 13 minutes on 32 cores, although most tests wait for rounds. `make` now schedules
them. One run from an empty `target`, while other builds kept the load average between 60 and 145:

| stage | seconds | cores used |
| --- | --- | --- |
| Rust build | 128 | 8.9 |
| process tests; server tests | 84; 48 | 3.7; 0.8 |
| scenarios | 154 | not recorded |
| JavaScript | 242 | 2.2 |
| packages | 696 | 1.6 |

Two guesses in that run were changed afterwards:

- The stages that only compute had `SCHED_IDLE`, because a validator's ceremony threads run at nice 19 and would lose to any
  nice value. On a busy machine they then made almost no progress: clippy was unfinished after 14 minutes. They are now kept
  off a quarter of the cores instead.
- The JavaScript networks ran beside the scenarios. Three scenarios failed, with 90 to 250 ms per step at a round of 100 ms.
  Those three passed by themselves at the same load average, on a later commit. The four stages with many networks now take turns.

## Two commands in 0.3

The workspace had grown to 1,490 core-seconds of build and 1,670 of tests, of which the scenarios took 778 and the process
tests 496. All figures here are single runs at load averages of 15 to 370, which inflate processor time.

| build | core-s |
| --- | --- |
| the workspace at `opt-level = 1` | 1,490 |
| at 0, except for the arithmetic and the design model | 823 |
| **the product crates alone at 0, with jemalloc at 1** | 596 |

So `cargo test` runs the product crates unoptimized, without 22 process tests that take long or race a block clock.
`cargo test-all` is the former command, and CI runs it. The price is that the default has no simulator test and no scenario.
A feed that waits for each handoff was not built: a scenario could then no longer show that a handoff meets its deadline.

Pinned to two cores that other work also used, a fresh clone built in 353 s and ran its tests in 252 s, with 834 core-seconds
in all. At a load average near 130, the build took 552 s. Two idle cores were not measured.

Wrong guesses: jemalloc would compile faster at `-O0`, but was slower, and its build script turns level 0 without debug
information into `-O3` (150 core-s, against 129 at level 1). `opt-level = "s"` saved 23 core-s of the arithmetic's build, and made
its tests six times slower.

With three, and then five, busy loops on each of the two cores, one test failed each time. The tests' raw peer took the node's
fallback announcement for a message, and its unoptimized cipher could not exceed the rate limit.
