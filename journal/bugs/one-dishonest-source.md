# One dishonest source cost a timeout in each step

**Found by** the review of 0.4.0's journal (J24), and by a tester of the pipeline: two stalling collectors of seven members, at 20 ms rounds, held the p99 at 4.3 s.

**Cause.** A member had no memory of a source that had withheld an outcome. Each notice postponed its timeout, and the source was the nearest one again at the next height. Once the
dishonest members held every lease of a step, they served each witness promptly, so no correct member replaced them. Three steps of 450 ms then outlasted the pipeline.

**Fix.** Suspects (C15). [dishonest-collectors.md](../design/dishonest-collectors.md#suspects) has the options and their numbers.

**Tests.** `stalling_sources.rs`. Narrow forks had exposed `burst_of_forks_drains_while_views_have_a_proposer` to the same attack.
