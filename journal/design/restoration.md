# One predicate for a restored node

## Problem

The runbook lets an operator take down the next member once `/readyz` answers 200. The security assumptions counted a member with a
lost disk as faulty for longer, under a condition that no operator could observe. `/readyz` only listed known symptoms. Models that
followed the runbook on real processes forked a height, and lost the group key in five ways.

## Decision

`Restoration::list_deficits` (S15) lists what a node lacks. `/readyz` fails for each item, and the inventory that a node sends to its
peers says whether the list is empty, so `share_holder_margin` uses it too.

A node cannot tell a restart from a rollback, so the predicate applies after every start. What an earlier process may have done comes
from the answers to polls, which now carry the highest height and log position of the sender's votes, the poller's own registrations,
and the initial key that the sender's roster has for the poller.

### Lost locks

| option | result |
| --- | --- |
| Wait for the write that ends the recovery | Not enough. A lock on a vote quorum that no answer reports stays lost. |
| Wait for a whole window of heights | Not built. Each restart would take 32 rounds, or 384 s with rounds of 12 s. |
| Take the highest reported vote, capped at the window | Not built. Log entries have no such cap, so one false answer would keep a member unready for up to an epoch. |
| Wait until `q - 1` other members have reported no vote above the own final height and head | Chosen. They include a correct voter of every vote quorum. Any `q - 1` suffice, so false answers only cause more polls. |

[Lost votes without a quorum](../bugs/new-lost-vote-repeated.md) need 16 more heights.

### Lost registrations

| option | result |
| --- | --- |
| Derive each fresh key from a secret that survives | Rejected: that secret would decrypt old transcripts. |
| Endorsers refuse an Open with a replaced registration | Rejected by reading: a dishonest receiver could invalidate each correct proposer's draft, which breaks P8. |
| Refresh after every start | Rejected: an epoch allows two requests per member, at least four windows apart. |
| Peers return the signed registration; a node that lacks its key is unready until the head has moved | Chosen. The evidence cannot be forged. It is journaled, because the node's new registration replaces the peers' copies. A member asks for a refresh, which moves the head. |

### Lost acknowledgements

A restarted receiver acknowledges the announced dealings again, but a dishonest dealer need not announce the same one twice. So a node
that starts during a ceremony is restored only when that has ended.

## Costs

- A start has one more sync of the history with a checkpoint, and one more inventory message to each peer.
- A restarted member is ready once the heights that were open at its start, and 16 more, are final. In a stall it stays unready, and during a
  ceremony until its end. It signs meanwhile, as before.
- A lost decryption key, and an upgrade from 0.1, cause a refresh.

None of these was measured at 400 members.

## What the predicate cannot see

A [registration that no answering peer holds](../bugs/new-unreported-registration.md) was such a case, and is fixed. These are by reading:

- Endorsers or inviters that lose their disks one after another. That was [reproduced and fixed](../bugs/new-stale-invitation.md).
- A later roster that adds a joiner with an older identity whose initial key it has lost. So [every joiner is unready](../bugs/new-moved-candidate-ready.md)
  until its handoff.

## Wrong guesses

A lead said that a lock which a recovery assumes is not journaled when it is then signed. It is: the assumed lock is a separate field.
The test for that lead did show that an assumed lock which is *not* signed was lost at the next restart, so reported vote quorums are
now journaled.
