# An epoch's report and candidate check need the source of its refresh (open)

**Found by** a model testing the margin, on real processes.

**Symptom.** A chain of 0.2 is upgraded after every disk has been replaced since a refresh. The members certify and are ready, but
`GET /v1/epochs/{epoch}` answers 503 for that epoch, and the candidate check of the next roster answers 503 `predecessor_unknown`.

**Cause.** `read_epoch_report` and `read_sealed_identities` follow the epoch's refreshes back to its first sharing, which 0.2 has left on
no member. [The earlier fixes](051-carry-over-forgotten.md) removed that dependency only from the state and the readiness.

**No fix was built.** That sharing names the epoch's first ceremony, whose Open lists the absent members. By reading, an answer without it
would omit the ceremony, and judge candidates as if no member had been absent. A refusal is better than a wrong answer.

| option | why not |
| --- | --- |
| Take the absent members from the oldest sharing that is left | Validators keep different ones, so their adapters would compute different rosters. |
| Report no absent member for every epoch that 0.2 sealed | All validators would agree. But the first roster after every upgrade from 0.2 could then exceed the limit on absence, which protects the key. |

**Tests.** `epoch_is_readable_without_the_source_of_a_refreshed_sharing` is expected to fail. The control is
`epoch_is_readable_with_the_source_of_a_refreshed_sharing`.

**A second look, by reading.** The report cannot be fixed: the ceremony's data exists on no disk. The candidate check could take the absent members from the last refresh that 0.2 decided in the epoch, which every complete log has.
But a validator whose log is incomplete would then give another list instead of refusing, and so split the roster. That would risk a wrong answer on every chain of 0.2, to spare a few of them one epoch without a change of members. It was not built.
