# Behind nginx, the retry of a stale answer returned to the lagging relay

- **Found by** a model testing the clients.
- **Symptom.** One of two relays got each height 200 ms later. Requesting the height that `latest` had just returned failed in 20% of the TypeScript calls,
  and in 10% of those of `pelagic get`.
- **Cause.** The wait for the mark and the only retry are two requests. The current relay ended the wait, and the round robin gave the retry to the other.
- **Fix.** Both clients repeat a retry that is still stale, with a backoff, for 1.5 s. They do not repeat the wait, which would keep them in phase with
  the round robin. All 200 calls then succeeded.
- **Tests.** `repeats a request that a balancer passes to a lagging server again`, and its twin in Rust.
- **Cost.** An endpoint that stays stale without waiting delays the error by about 2 s. It delays no other endpoint's complete answer.
- **Limit.** With other traffic, [every retry can reach a relay that lags for longer](new-busy-balancer-exhausts-retries.md).
