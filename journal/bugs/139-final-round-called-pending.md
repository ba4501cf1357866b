# A starting server called a final round pending

- **Found by** a model testing restarts, on processes: 53 of 250 restarts under load.
- **Symptom.** 404 `round_pending` for a round that was final before the start; more rarely `not_final`, or an empty range.
- **Cause.** Four routes read the final height, and later the readiness. The end of the catch-up could come between, so the old height counted as current.
- **Fix.** `check_ready` moved from the shared view to its snapshot, so a route can no longer ask for the readiness alone. `prepare_range` itself
  answers `catching_up`, in place of each caller. Relays share the code.
- **Test.** `request_that_spans_the_end_of_a_catch_up_calls_no_final_round_pending` suspends a request inside the host.
