# The status page reported a stall for 100 blocks after a pause

- **Found by** a model testing the clients.
- **Symptom.** With the adapter's default rounds, the chain paused for 15 s and resumed. The page said "Stalled" in 8 of 8 samples, with a new height every second.
- **Cause.** A validator estimated the due time of round 0 from the earliest of 100 blocks, which assumes that a pause skips rounds.
- **Fix.** It compares only the blocks within 2 s of the last, which is below the page's threshold of 5 s. The tester's script now has 0 of 8.
- **Test.** `estimate_ignores_jitter_and_follows_a_pause_that_skips_no_round`.
- **Cost.** The latency chart omits more of a delay in the chain node, which the validator cannot tell from a pause.

## While a validator's adapter is down

- **Found by** another model testing the clients.
- **Symptom.** After such a pause, that validator's page and its relay's said "Finality has stalled: no blocks" in 15 of 15 samples, on a live chain.
- **Cause.** Only a new block replaced the estimate. The relay forwarded it, and that validator's own `no_blocks`, from its first live upstream.
- **Fix.** The status omits the estimate once a later height is final and no block has arrived for 2 s. A relay prefers a status with problems only in a stall.
- **Tests.** `estimate_expires_only_if_finality_passes_a_silent_chain_node` and `forwards_the_problem_of_one_upstream_only_in_a_stall`.
- **Cost.** Such a validator's page shows no latency.
