# A rollback to the computed roster erased the adapter's record of a correction

- **Found by** a model reading the adapter, and reproduced by the developer.
- **Symptom.** The operators corrected a roster. One validator's `data/` was then rolled back to a copy with the computed roster. Its running adapter kept that one,
  and reported nothing, in 2 of 2 runs.
- **Cause.** The adapter took whatever the validator held for the operator's last word. A rollback and an operator's return to the computed roster gave the same reply.
- **Fix.** `GET /v1/rosters/{epoch}` has an `ETag`: the file's modification time, which the validator raises with each replacement even if its clock falls. If the tag falls,
  the adapter submits the last correction. It sends `If-Match`, so that [bug 16](016-overwritten-correction.md) does not return.
- **Rejected,** by reasoning. Always restoring the correction: the operators could not withdraw it. Restoring it after each restart of the validator: that undoes a withdrawal
  just before a crash. A number in the roster's file: earlier builds discard a file with an unknown field.
- **Tests.** "restores a correction after a rollback ..." and the next four in `ethereum/test/roster-submitter.test.ts`, the last of `ethereum/live-test/checkpoint.test.ts`, and
  `roster_etag_rises_despite_the_clock_and_if_match_replaces_only_that_revision`.
- **Cost.** One `stat` per request. A restore that sets new modification times, as `cp -r` does, still looks like an operator's submission.
