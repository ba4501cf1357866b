# Behind nginx, a cut-off relay answered half of all requests

- **Found by** a model testing the clients.
- **Symptom.** One of two relays behind the shipped file lost its upstream. For as long as that lasted, 10 of 20 requests for a final height got "not final yet",
  as many for `latest` were too old, and 2 of 8 watchers ended with `too_old`.
- **Cause.** Such a relay keeps serving what it has, and nginx has no active health check.
- **Fix.** nginx sends `Pelagic-Require-Ready`. An unready server then answers 502 instead of any answer about certificates that a higher height would change.
  If no relay is ready, nginx asks again without the header. The tester's script now has no failure in 80 requests and 8 watchers.
- **Rejected.** A 503 to everyone: direct clients would lose the last `latest` of a stopped chain. A 503 for the header: nginx could not tell it from
  `behind_min_height`, and would wait for that twice.
- **Test.** `uses_a_relay_without_upstreams_only_if_no_other_answers`, which fails with the former file.
- **Cost.** Operators must install the new file. While every relay is cut off, each such request asks all of them first. A relay's own 429 gets nginx's body.
  A relay needs 5 s to notice the loss.

## Two bugs of the fix

- **Found by** a model testing the storage.
- **Symptom.** Beside a relay that was catching up, 19 of 40 requests for `latest` got 503, although the cut-off relay had an answer; some did beside a hung one.
  And a plain event stream stayed on a relay that was cut off after it had opened.
- **Cause.** `error_page` sees only the last relay's status. Readiness was checked only when a stream opened.
- **Fix.** With the header, `catching_up` is a 502 too, and after a timeout nginx looks for an earlier 502. A stream that was opened with the header
  ends at the first heartbeat of an unready host.
- **Tests.** `uses_a_relay_without_upstreams_beside_one_that_catches_up_or_hangs` and `ends_only_the_streams_that_require_readiness_when_the_host_is_cut_off`.
- **Limit.** See `bug-new-stream-stays-on-cut-off-relay.md`.

## Two more

- **Found by** a model testing those fixes.
- **Symptom.** Beside a relay at `--max-connections`, 19 of 40 requests for `latest` got 503. Beside a paused one, 6 of 10 took 6 s, above a client's timeout.
- **Cause.** The full relay's 503 hid the earlier 502. The second pass waited another 3 s for the paused relay.
- **Fix.** With the header, a full server's refusal is a 502 too. After a timeout, the second pass for `latest` waits 1 s per relay.
- **Tests.** `uses_a_relay_without_upstreams_beside_one_at_its_connection_limit` and `serves_latest_of_a_cut_off_relay_beside_a_hung_one_within_the_timeout_of_a_client`.
- **Cost.** nginx asks a full relay twice if no other is ready. In that second pass, a wait for `min_height` ends after 1 s.

## Epochs

- **Found by** a model testing the clients.
- **Symptom.** 4 of 12 requests for the running epoch got 404 from the cut-off relay.
- **Cause and fix.** The header applied only to certificates and rounds. It now covers epochs and `/v1/history` too.
- **Test.** `takes_epochs_and_stored_ranges_from_a_cut_off_relay_only_if_no_other_answers`.
