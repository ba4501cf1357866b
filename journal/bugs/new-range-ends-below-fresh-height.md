# A range ended below the fresh certificate that it had fetched

- **Found by** a model testing the clients.
- **Symptom.** A nearby relay trailed by 6 s, and a current endpoint answered after 1 s. With `freshness`, `getRange(1, 100)` ended at 19, although 30 was
  final before the call, and the call raised the mark to 32.
- **Cause.** After two short pages, the latest height ends a range. If it was too old, the client fetched a fresh one, but only checked its age.
  The Rust client had the same mistake.
- **Fix.** When a range first reaches that end, the highest verified height replaces it, once, so a growing chain still cannot prolong the range for good.
- **Rejected.** Requiring a fresh end from the start. Truncated pages of final history would then fail with `too_old` in a stall.
- **Tests.** `continues a range beyond a stale latest height, up to the fresh one`, and its twin in Rust.
- **Cost.** None.
