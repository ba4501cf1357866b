# A second endpoint turned a short outage into `too_old`

- **Found by** a model testing the clients.
- **Symptom.** A slow consumer resumed during an outage of 300 ms. With a silent second endpoint both watchers ended with `too_old`, and with a stale one Rust's did.
- **Cause.** The healthy endpoint was asked once, and the wait for the silent one used up the time that an outage may last. Rust also took the stale answer as the last word.
- **Fix.** During that time, both ask a failed endpoint again while others are pending. In Rust, an old answer beside a failure counts as the outage.
- **Tests.** `short_outage_is_not_too_old_beside_a_silent_or_stale_endpoint`, and "continues after a short outage without waiting ...".
- **Cost.** In a real stall beside a failing endpoint, Rust's `TooOld` comes when the caller has waited `max_age` or `request_timeout`, as TypeScript's does.

## A late `too_old` in TypeScript

With `maxAgeMs` 3,000 and the default `timeoutMs`, a watcher on a stalled chain ended after 3.0 s, and after 13.0 s beside a silent endpoint. That stays:
the silent endpoint may be the one healthy, slow endpoint, for which `freshness` promises to wait. No old certificate is returned as fresh meanwhile.
The manual now states the delay.
