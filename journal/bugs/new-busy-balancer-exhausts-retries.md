# Behind a busy balancer, every stale retry can reach a lagging relay (open)

- **Found by** a model testing the relays, on real processes behind nginx, with other traffic.
- **Symptom.** With a lag of 2.5 s, the clients reported a stale answer in 2 of 325 calls if one of two relays lagged, and in 8 of 325 if two of three did.
  That is an error, and no wrong answer.
- **Cause.** A current relay ends the wait for the mark. The other traffic advances the round robin, so each retry of the next 1.5 s can reach a lagging one.
- **Attempt.** [Those retries](new-stale-retry-behind-balancer.md) ended the errors at a lag of 200 ms.
- **Not built.** Longer retries only lower the rate, and delay the error of an endpoint that stays stale. A fix needs the wait and the read in one request.
- **Tests.** `reads_a_verified_height_although_a_busy_balancer_keeps_selecting_a_lagging_server` and its twin in TypeScript are expected to fail.
  Their mock gives 12 stale answers; with 2, they pass.
