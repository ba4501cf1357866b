# `keygen` signed an identity that outlasted its owner's departure

**Found by** a model testing [the expiry at a departure](new-lost-key-of-return.md).

**Symptom.** A member signs with a future `--first-epoch` where `keygen` finds no share, and loses that initial key. It is ready. It leaves, and is down
while a roster seats it again with that identity. It never gets that share, and with four members one more fault stops the chain.

**Cause.** `keygen` refused such an epoch only on evidence of a membership. Without a data directory, it took the operator's word.

**Fix.** It now needs evidence of the opposite. For reused keys, the first epoch changes only between epochs that a data directory of this chain has
sealed. A member of that epoch or a later one then spends the identity by leaving. The assumption in `security.md` is gone.

**The same mistake elsewhere.** Unused keys could get two identities with different first epochs, in either order: one seats them, and the other outlasts
the departure. The same rule refuses both orders. The default also took its epoch from another chain's data directory or identity.

| other option, by reading | why not |
| --- | --- |
| Let validators refuse the identity | Nothing in it shows when it was signed. The clock in `sequence` has no counterpart in a sealed table. |
| Sign a hash that exists only after the departure | It would cover earlier builds too, but needs a new identity format, wire version and adapter. |
| Require a returning member's fresh key in the Open | One absent member would prevent a handoff, against P8. |
| Let `keygen` fetch a certificate | A further option and client, for what the node's start already does. |

**Cost.** A returning member without data starts its node before it signs, and restarts it afterwards. New keys with a mistyped future epoch must be replaced.

**Still open.** Identities that an earlier build has signed stay valid, so `lost_identity_with_a_future_first_epoch_cannot_seat_a_member_again` is
still expected to fail, and the seeded search draws none. `keygen` also knows the previous first epoch only from `public-identity.json`. If new keys had a future one and
that file is lost, it can sign a lower one. The higher sequence then excludes the first identity, but only until the second one's range ends.

**Tests.** `keys_without_a_data_directory_get_an_identity_for_a_return_only_after_the_departure` and `keygen_keeps_secrets_private_and_never_overwrites_them`
run real processes, and fail without the fix. `first_epoch_changes_only_between_sealed_epochs` has the boundaries.
