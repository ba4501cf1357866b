# `watch --max-age-ms` ran on without any certificate

- **Found by** a model testing the clients, as a lead.
- **Symptom.** With every endpoint down from the start, the command retried for good. A monitor that restarted it after exit code 3 took the outage for ended.
- **Cause.** `TooOld` describes the highest verified certificate. Without one, the watcher returned only the endpoints' failures, which the command retries.
- **Fix.** After `max_age` without any certificate, a watcher returns `NoCertificate`, and the command exits with 3. The time before round 0 does not count,
  so a watch can still start before its chain.
- **Elsewhere.** `get` exits with 1 at once, and the TypeScript `watch` throws `too_old` after its first failed query.
- **Test.** `watch_with_a_max_age_ends_without_a_first_certificate_but_not_before_the_genesis`.
- **Cost.** One more variant of `ClientError`.
