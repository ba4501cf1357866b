# A restart deleted a roster that had lost to the running handoff

- **Found by** a model that checked a record of requests.
- **Symptom.** `GET /v1/rosters/{epoch}` gave 404 for an accepted roster, so the adapter no longer reported `roster_mismatch`.
- **Cause.** The resubmission after a restart deleted every roster that the protocol refused, also one that was only too late.
- **Fix.** Such a roster stays, until later ones prune it.
- **Test.** `keeps_a_stored_roster_that_was_too_late_across_a_restart`.
- **Cost.** None.
