# Every invitation got a registration, at any rate

**Found by** a model that wrote flood tests for [the two messages of wire version 6](new-stale-invitation.md).

**Symptom.** A dishonest member sends 40,000 messages in 8 s, each with a new process id. These are the victim's ceremony messages, with four members:

| flood | before its registration | after it |
| --- | --- | --- |
| `Invitation` for the head | 8,132 | 48,036 |
| `Invitation` for 1,000 positions | 89 | 40,008 |
| `KeyConfirmation` | 81 | 0 |

A registration is several times as large as an invitation, so the flood was amplified onto the victim's uplink. Memory, stored keys and the
number of rounds were already bounded.

**Cause.** An invitation replaced `Request::Registration`, but did not count toward the sender's quota of requests.

**Fix.** It does: 256 per second. One beyond that is dropped, and a correct sender repeats it.

**Cost.** A member that has used up its quota can wait one more phase window for a confirmation.

**Tests.** `flood_of_invitations_causes_a_limited_number_of_replies_and_no_further_key` fails without the fix.
`flood_of_key_confirmations_causes_only_periodic_invitations` and `flood_of_new_holders_keeps_one_entry_per_sender_and_starts_one_round_per_interval` keep the other bounds.
