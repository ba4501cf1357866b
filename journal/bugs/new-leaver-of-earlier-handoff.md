# A leaver of a handoff that an earlier build opened does not retire (open)

**Found by** a model testing [the expiry at a departure](new-lost-key-of-return.md), on real processes, in 4 of 4 runs.

**Symptom.** A member signs an identity that no roster introduces. An earlier build opens the handoff in which it leaves. It erases its share, but keeps that
identity's initial key, and reports `joining` until the identity expires.

**Cause.** That Open records no departure, so a roster can still seat the identity. The key decrypts nothing until then, and is needed then.

| attempt | result |
| --- | --- |
| Let the next table add a departure for each recorded owner outside the committee | Built. It misses a leaver without a signed record, as every one of 0.2, so the new test still fails. Three of the table's tests fail too. It would void valid identities for a return, and builds of wire version 6 would derive different tables. |
| Let the leaver erase the key by itself | Not built. A roster could seat it without a key, which is the schedule in which `lost_identity_with_a_future_first_epoch_cannot_seat_a_member_again` fails P7. |
| Report `retired` with the key | That state promises that no secret is left, and the operator would then delete the key. |

Only the operator knows that no registration has the identity, so the runbook keeps its manual erasure.

**Test.** `identity_of_a_leaver_expires_after_a_handoff_that_an_earlier_build_opened` is expected to fail. Its control has the departure.
