# A ruled-out block got a plain 200

**Found by** two models, testing agreement and a record of requests.

**Symptom.** A sibling of a final height that was not backfilled got the reply of a viable block. So did a lost branch after a
restart.

**Cause.** A missing certificate counted as no conflict, and the orphans were only in memory.

**Fix.** A missing certificate gives 503 `history_unavailable`. Orphans are journaled.

**Tests.** `lost_branch_stays_ruled_out_after_a_restart` in the simulator's `safety/answers.rs` fails at af20bb4.
`compares_a_block_of_a_final_height_with_the_history_or_asks_for_a_retry` covers the 503.
