# nginx did not ask the healthy relay for `latest`

- **Found by** a model testing the relays.
- **Symptom.** With two of three relays paused, 7 of 40 requests got 503.
- **Cause.** The limit of 3.5 s, which bounds the waits for `min_height`, also ended the search for a plain `latest`.
- **Fix.** Only a request with `min_height` has that limit. Any other tries every relay for 1 s.
- **Test.** `serves_latest_of_a_healthy_relay_behind_two_hung_ones`.
- **Cost.** None measured.

## With `min_height`

- **Symptom.** That request still tried two relays, so two hung, trailing or cut-off ones hid a third that had the height.
- **Cause.** nginx cannot tell a relay that waits for the height from a hung one, so each took 2 or 3 s.
- **Fix.** It first asks every relay with `Prefer: wait=0`. Only if none has the height, and none hangs, does it wait as before.
  A server that is asked with `Pelagic-Require-Ready` does not wait while it is unready.
- **Tests.** `serves_min_height_of_a_healthy_relay_behind_two_hung_or_trailing_ones` and `waits_for_a_min_height_that_no_relay_has`.
- **Cost.** A long poll takes one more request per relay. Beside a hung relay, it asks each relay twice instead of waiting.
- **Failed attempt.** Waiting 1 s at each relay after a timeout took a tester 7 s with six relays. The test is
  `does_not_wait_for_min_height_at_every_relay_beside_a_hung_one`.
