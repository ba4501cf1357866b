# A stale endpoint won over a healthy one

**Found by** a model testing the clients and the relay.

**How it showed.** Beside a stale relay: a skipped round was "pending" at a round trip of 400 ms; after one lost request, the
Rust client said "not final" for 4 s; and so did TypeScript after 800 ms of synchronous work.

**Cause.** The proof of a skipped round took two or three requests in one grace period. Rust gave no grace period to an
endpoint with an overdue request. The grace period ran while the client could read nothing.

**Fix.** The `round_skipped` error carries its proof; an older server's is still fetched. Every query grants the grace
period. Both clients measure it on a clock that counts a pause as one tick of 50 ms, and extend once a request timeout that
ends in a pause. Rust had that mistake too. Extending the grace period for a claim of `round_skipped` was rejected: a liar
could delay every pending round. So was extending it only when its timer fires late, which misses a pause that ends just
before the timer.

**Tests.** `skipped_round_needs_one_request`, `rejects_an_invalid_proof_of_a_skipped_round`,
`endpoint_gets_the_grace_period_after_a_lost_request`, `blocked_runtime_ends_neither_the_grace_period_nor_a_request`, and
their counterparts in `endpoints.test.ts`. `silent_endpoint_costs_one_grace_period_for_many_calls` asserted the faulty
shortcut, and is now `silent_endpoint_costs_each_query_only_the_grace_period`.

**Cost.** A silent endpoint delays each unprovable Rust answer by 750 ms, and a short range by twice that. By calculation, in
a hidden tab whose timers run once a second, it delays such an answer until `timeoutMs`.
