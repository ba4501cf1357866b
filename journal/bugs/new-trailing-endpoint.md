# The clients failed on an endpoint that trailed the mark by milliseconds

- **Found by** a model testing the clients.
- **Symptom.** With a shared store and a relay that got each height 200 ms later, 22 of 60 TypeScript `getRange` calls failed. Beside a silent endpoint, lookups waited
  10 s. Rust's `get_round` failed in 8 of 60 calls, if the relay reached the round between two requests.
- **Cause.** TypeScript waited for such an endpoint only in `getLatest`. Rust asked again after a stale answer, but not after a contradicted "pending".
- **Fix.** Both wait once for the endpoint to reach the mark, and ask it again. That request gets no grace period.
- **Tests.** "waits for the only endpoint to reach a mark ...", "takes an answer from a trailing endpoint ..." and
  `round_is_asked_again_if_the_endpoint_reaches_it_during_the_call`.
- **Cost.** If every endpoint stays behind the mark, a TypeScript lookup fails up to 2 s later.
