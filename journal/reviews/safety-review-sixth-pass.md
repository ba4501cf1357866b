# Sixth pass over safety, before 0.3

A model that wrote none of the reviewed code searched for violations of P1 and P4. The last commit that it read is 579f62a.
It read the agreement rules of `safety/`, `finality/`, `replica/`, `consensus/`, `certification/`, the control log, the migration,
the node's storage and the history's files, including the fix of the [fourth pass](safety-review-fourth-pass.md).
This is no security audit, and nobody else has reviewed its fix.

It found one violation of P1, P4 and P5, with two variants. So it is not the pass that finds none.

## A recovered height was not synced. Fixed

1. A, B and C sign the receipt of a height that D misses. The chain then submits no block.
2. B's disk is rolled back. B recovers and fetches the height, so it no longer counts as faulty. Only its next receipt or
   compaction would sync the history.
3. B loses power, and C's disk is rolled back. A is unreachable.
4. B, C and D recover from each other, serve a lower height, and certify a sibling.

The tests are in `safety/rollbacks.rs`. Before the fix the checker reported P5, and without that check P1. The seeded search
cannot find this: it counts a member with a lost disk as faulty for good. That is still so.

| option | result |
| --- | --- |
| Sync the history when a recovery ends | af365bc. Not enough: a recovery also ends after four failed requests, and the heights arrive later. That variant's test failed with P5. |
| Also sync each later arrival, up to the highest height that the recovery found certified | Chosen, 69ca554. A start has one more sync and at most one more journal commit before its first vote. That cost was not measured. |
| Sync every final height of the first window after a recovery | Not built. It would cover a height whose certificate was withheld during the recovery. `docs/security.md` instead counts the member as faulty until that height is synced, which its next receipt ensures. |

The checker now requires the first sync, and a mutation removes it. Only the explicit test covers the later ones.

## Read without a finding

| subject | what was tried |
| --- | --- |
| unknown votes (e9069af) | Snapshots of 0.2 with a later vote or none, reservations that 0.2 had converted, a second start before a compaction, and a journal that gets no first checkpoint. |
| the control log | A power loss between the two files of a seal; a corrupt log, entry or committee below the checkpoint; a jump to a refreshed sharing, followed by earlier refreshes and a CarryOver; a jump onto a stored file. |
| the history's files | Concurrent syncs, a failed sync, a checkpoint beside an insertion, unsynced directory entries, and a snapshot that drops a journaled certificate. |
| the journal | Two torn appends at one offset. They can form only an unacknowledged commit that nothing followed. |
| concurrent view timers, following the expected proposal | They choose only when and on which branch to vote. The signer still applies S1 to S4 and S14. |
| keys decoded without the subgroup check | Only committees from the own store, or a genesis file with the stored hash. |
| decisions and objects from memory | The recipient verifies a decision, and an object is rewritten only if its hash matches. |
| fewer first polls, a later backfill | Neither changes the answers that end a recovery. |

## Changed tests

| test | result |
| --- | --- |
| `corrupt_only_receipt` (42792ee) | As strict as before: it fails without `reopen_missing`. So did its control, because a simulated start overlooks a corrupt odd height, and all cases had one. An even height is now a case too. |
| the node's upgrade tests (6554f06) | They fail without the check of the height, without that of the signature, without the certificate in the record, and if one upgraded peer suffices. |
| the simulator's upgrades (6554f06) | Weaker for liveness. The simulated operator now switches any node whose committee has lost its quorum to retirements; before, it only supplied a missing anchor. That follows the changed assumption in `docs/security.md`. |

## By reading only

- A repaired record inside the history's checkpoint counts as synced after a killed process. If no height lies beyond the
  checkpoint, a power loss can make it corrupt again. It is then fetched like any corrupt record.
- A vote quorum that a recovery reports is journaled only with the next record of its instance. So a member with a lost disk
  must count as faulty until that height is final, not merely certified.

`docs/security.md` now states the latter, and the three remarks of the fourth pass.

Ceremonies, the handling of secrets, the combination of signatures and the curve arithmetic were not reviewed.
