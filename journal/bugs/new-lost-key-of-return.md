# A ready member had lost the initial key of its return

**Found by** a model testing the [fix for moved candidates](new-moved-candidate-ready.md).

**Symptom.** A member signs an identity, loses its disk, and is ready after a refresh. It leaves, and is down while a roster seats it again with
that identity. It never gets that share, and one more fault stops the chain for good. Had it run, it would have reported `retired` with `no_key`.

**Cause.** An identity stayed valid across its owner's departure, but nothing on a new or rolled-back disk shows that it exists.

**Fix.** Such an identity no longer counts. A handoff's identity table records each leaver's last epoch, which spends every identity of that
owner whose `first_epoch` is not later. The candidate check calls it `expired`, so adapters skip it. The leaver erases its key, and retires
[without a manual step](new-leaver-with-unused-identity.md). `keygen` refuses a later `first_epoch` while the data directory holds a share.

| other option | why not |
| --- | --- |
| Keep a leaver unready once a roster omits it | It was ready before, and so already stopped counting as faulty. |
| Let the adapter report the registrations | It reads them an epoch later, other chains have none, and a signed identity may be registered at any time. |
| Only let `keygen` refuse | A member must be able to sign an address change, which could also seat it again. |
| Mark such identities, for example by their range | Every other identity that a joiner has signed and lost would stay valid too. |
| Endorse tables with and without departures | It avoids a wire version, but any dishonest proposer could then omit them. |

**Cost.** The wire version is 6, because builds that derive different tables would carry over until one had a quorum. No stored format
changed. With 40 leavers in every epoch, the table is full after 300 epochs instead of 600, and then expires unused identities early. A member that is evicted
while it changes its address must sign again.

**Limits.** Departures before the upgrade have no record. `keygen` cannot refuse a future `--first-epoch` without the member's data directory, so
`security.md` assumed that away, until [a later fix](new-future-first-epoch.md). A former member that signs after its retirement and then loses its disk still reports `retired`, but is unready with `no_key`.

**Tests.** Without the rule, `identity_that_a_restored_member_has_lost_cannot_seat_it_again` fails P7, and
`leaver_erases_the_key_of_an_identity_that_it_signed_as_a_member` fails too. `identity_that_a_member_signed_expires_when_it_leaves` runs real processes.
`lost_identity_with_a_future_first_epoch_cannot_seat_a_member_again` is expected to fail.

**A regression.** A model testing the fix deleted a leaver's data, and ran `keygen --reuse-keys`. It reused the former range, which had expired. It now
needs `--first-epoch` there; `keygen_needs_the_epoch_for_keys_whose_data_is_deleted` shows it. The runbook keeps its manual erasure for a handoff that an earlier build opened.
