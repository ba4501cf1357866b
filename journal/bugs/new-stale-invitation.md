# An invitation outlived its sender's key

**Found by** a model reading [the first fix](new-unreported-registration.md), and reproduced in the simulator.

**Symptom.** Member 2 invites member 1, is rolled back, and is restored. Member 1 still counts it among `q` key holders, and registers. It is
rolled back too, and is restored although an Open can name its lost key.

**Cause.** S15 needs `q` members that report the position. `q` invitations do not show that their keys ever existed together.

**Fix.** An invitation names its sender's process by a random number. After `q` of them, the receiver starts a round, and registers once the same
`q` processes have confirmed it. All of them held their keys at the round's start. The first of them to be restored after a loss would need `q`
answers without that position, but only the `f` others and `f` faulty members can give one. A member that answers no round causes another,
at least 0.3 to 2 s later. The registrations of `f + 1` members replace the rounds, since one is correct.

| other option | why not |
| --- | --- |
| Poll twice, without the number | A sender can lose its key and store another between the answers. |
| Forget an invitation when its sender reconnects | In the failing schedule it need not reach the receiver again. |
| The rounds alone | Built first. A late requester needed a further round trip, and `requests_within_the_delay_share_one_refresh` had two refreshes. |

**The same mistake elsewhere.** Endorsers could also be lost one after another. An Open has `q` registrations, so its position is now reported
before any endorsement. A receiver that starts during a ceremony already awaited its end. A leaver did not, although it may have endorsed the
Activate; it does now.

**Cost.** Two new messages, in wire version 6. Before a requested refresh and a handoff's early registration, each pair exchanges two more small
messages per direction, which takes one more paced broadcast. That was not measured at 400 members.

**Tests.** `invitation_does_not_count_after_the_rollback_of_its_sender` and `leaver_that_starts_during_its_handoff_awaits_the_end` fail without the fix.
