# `watch --max-age-ms` exited beside a silent endpoint

- **Found by** a model testing [an earlier fix](new-watch-without-first-certificate.md), of which it was a regression.
- **Symptom.** One endpoint was paused, and the healthy one refused connections for the first 0.3 s. The command exited with 3 after 5 s.
- **Cause.** A watcher's first query asked a failed endpoint only once, and then waited for the silent one for longer than `max_age`.
- **Fix.** With `freshness`, that query also asks a failed endpoint again every 500 ms.
- **Test.** `first_query_of_a_watcher_asks_a_failed_endpoint_again_beside_a_silent_one`.
- **Cost.** None.
