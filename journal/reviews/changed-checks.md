# Review of the checks that changed since 0.2

A changed fault test must be as strict as the one that it replaces. This review is by a model that wrote none of the
changes. It is no security audit.

## Method

A script compared each of the 631 Rust tests of `fc3d2f0`, which is 0.2 with the reviews' tests, and their helper
functions with `8bdcc21`. It compared each later test with its first version. The changes to the checkers, CI,
the fuzzers and the TypeScript and alert tests were only read. Doubtful checks were run in their original form, and
against a mutation that reintroduces their fault. Seed searches used the model arithmetic. The checks of the `overload`
seeds are not covered here.

Every scenario file of 0.2 is unchanged, as are `regions/ordinary-network` and `regions/steady-loss`.

## A product fault

The test of one fork under late locks had lost its dishonest proposer. With that proposer, 31 members and 110 ms one way,
4 of the original 10 seeds exceed 2 s, with up to 2.17 s. With the model arithmetic, 8 of 30 do; with a correct proposer,
none. The two replacements are weaker, and one of them skips 12 rounds. The cause is the
[first election](../design/fork-views.md#limits). The test with repeated forks, which allows 1 late round of 120, depends on its
seed for the same reason. At 80 ms, the first 18 seeds have 1 late round together; the first 60 have 36 within 24 rounds
each, and one of them has 9.

That test then failed with a first view that has no proposer. Many seeds showed a regression, beyond the seed's luck.
Cells are the late rounds and the maximum latency, over 24 rounds per seed.

| version | 13 members, 400 seeds | 31 members, 60 seeds |
| --- | --- | --- |
| `8bdcc21` | 135; 3.9 s | 36; 4.2 s |
| no proposer in view 1 | 383; 16.1 s | 105; 11.6 s |
| also a later backoff, and an early end of that view | 236; 5.1 s | 111; 7.8 s |

A replacement that allowed one stall of 10 s was rejected. One that allows four late rounds for each view of the first
election in which the coalition has the lowest ticket was accepted, provided that it also runs seeds without such a view
and limits every round to 10 s.

## Tests that no longer reached their attack

The product passes all three repaired tests.

| test | finding | now |
| --- | --- | --- |
| A complaint in a superseded refresh, with `max_broadcast_duration` 0 | The refresh was activated before the complaint, because rank 0 no longer excludes correct proposers from tier 0. The test passed with a mutation that blocks the handoff. | The default `Config`, no correct ticket in tier 0, and an assertion of the state at the complaint. The mutation causes a CarryOver, and the control still passes. |
| Late complaints | The first proposer was a member that never lost its readiness. A mutation that restarts the tiers gave 1.0 to 1.2 s, below the limit of 1.5 s. | It measures the last proposer. The mutation gives 2.5 s. |
| An invalid encryption, with `max_broadcast_duration` 0 | The setting masked a race in the test: if the count of completions skipped `q`, it sent no forged draft. | The default `Config`. Twelve seeds per committee size pass, and one more exempt endorser fails. |

## Restored checks

| check | experiment |
| --- | --- |
| R4 allowed `q` items per draft in seeds with crashes, instead of `f + 1` | Its seed, 207041, fails only before `1776a6d`, so the search had used an outdated binary. In 9,000 seeds, no member reached half of the narrower bound. |
| The baseline of the mutations had 1,000 seeds instead of 2,000 | Seeds 0 to 8,999 pass. |
| Rotating drafts had 49 members instead of 121 | 121 pass in 330 core-s. That test is back, and ignored as before. |
| Three members started late on paths that drop large packets | A start of all ten passes too, in 2 of 2 runs. The test runs both, and requires a stall of the late start. |
| The burst on limited links had shrunk from 20 blocks and 1% loss to 5 blocks and 0.2% | The original passes 3 of 3 runs, with at most 1.6 of its 2.5 MB. Both run. |
| `scenarios/overload` was exempt from the check of sizes | Those files are new, and six are small by design. Each now has its expected size and round interval. |
| The tests of keepalives and of the first polls were deleted without a successor | Both pass. |

## Accepted changes

| change | reason |
| --- | --- |
| R4's item size | The first value, 11 KB for four members, was below one encryption of 19 KB. The bound is now over twice the highest cost in 9,000 seeds, so it would miss a doubled download. |
| R4 allows one more stored sharing | The rule admits a member's own draft without a tier. None of 9,000 seeds needed it. |
| P8's bound follows the new tiers | No handoff in 9,000 mixed and 600 `handoff` seeds reached 70% of 0.2's bound. |
| Attack tests search for a seed | Each condition reads only keys and ranks, before the run. With the earlier fixed seed, two attacks get no endorsement, and so test nothing. Both pass with the next seven matching seeds too. |
| A `fetch_timeout` of 4.4 s | It equals the original's scaled timeout, 400 ms + 400 * 10 ms. The tests pass with the default too. |
| Seeds with forks keep 0.2's 10 s per height, where the prototype of the views had 2 s | They also have P6's percentile, which 0.2 lacked. In 4,000 seeds, 2 of 136,286 heights exceeded 2 s, with up to 2.08 s. |
| The prototype's other edits: 300 to 390 ms, 5 to 6 s, and two simpler forks | They were not adopted. The original limits and inputs pass. |
| The lead gets 10 s to move, instead of 4 s | It moves only at even heights now. With 4 s, 2 of 60 seeds had not settled; with 10 s, all had. |
| The member that returns on a slow link has another history and limit | The original passes 3 of 3 runs too, with at most 275 of its 400 KB. |
| Restarted dealers announce without acknowledgements, and a resubmission waits for a restarted node | The originals pass too, but depend on the schedule. |

The other removed or renamed tests have a successor, or tested a mechanism that is gone: expanded dealings, split
reports, and the earlier fetcher.

## Remaining weakness

The rotation of drafts is timed for 0.2's fetcher. With 49 members, both rotation tests pass on the parent of `0a0830d`,
which has the new downloader but still four download slots. A mutation that gives the four best-ranked drafts exclusive
slots fails the test with the best ranks, but not the one with any ranks, which ends at the same virtual time as its
control. The best ranks together with 16 equivocating dealers did not prevent a handoff either, in three seeds.

## Wrong guess

With the default `Config`, the test of an invalid encryption first counted too few endorsements, and a correct draft
seemed to have overtaken the forged one. Withholding the correct drafts until after the forged one then caused a
CarryOver. Its trace showed that the forged draft had never been sent.
