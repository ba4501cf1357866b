# An answer that expired during its query was called too old

- **Found by** a model testing the clients.
- **Symptom.** Beside a paused relay, 31 of 80 `get` and `watch` commands with `--max-age-ms 3000` exited with 3, although the healthy relay's `latest` was never over 2.42 s old.
  A suspension during the request for `latest` also ended the watchers of both clients.
- **Cause.** The answer from before the grace period or the suspension was compared with the clock after it, and nobody asked again. Rust also counted the sync of the high-water mark.
- **Fix.** If an answer was fresh when its query began and is too old at its end, both clients ask again. Any fresh answer ends the repeated query, since a second grace period
  would expire it again. That answer is at least as high as the first query's. The age is taken before the mark is stored.
- **Rejected.** Returning the expired answer breaks the promised `TooOld`. Skipping the first grace period for a nearly expired answer lets a stale endpoint win.
  Repeating without a limit never ends on a link whose round trip exceeds the maximum age.
- **Tests.** `answer_that_expires_during_its_query_is_not_too_old`, "asks again for an answer that has expired during its request" and "fails with too_old if every answer expires during its request". Each failed without the fix.
- **Follow-up.** A model that tested the fix found that TypeScript still returned an answer that expired in the grace period, 3,454 ms old under a limit of 3,000, as af20bb4 did.
  It now repeats that query too. "asks again for an answer that has expired during the grace period" failed without it.
  That change counted the sync of the mark toward the age, as the next tester found. "does not count a slow store toward the age" covers the correction.
- **Cost.** Up to two more queries before `too_old`. Three consecutive suspensions within requests still give it.
