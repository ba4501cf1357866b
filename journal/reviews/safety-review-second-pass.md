# Second pass over agreement and durability, before 0.3

A model that wrote none of the code repeated the search for violations of P1, P4 and P7 at 6c62929, after the fixes of
[the first](safety-review-agreement.md) [two](safety-review-keys.md) reviews. This is no security audit.

It demonstrated no violation of P1, P4 or P7. It found two faults in those fixes: one breaks P5, and one breaks S6, on
which P4 rests. Each has a test with four members, and a control, in the simulator's `safety` binary. Neither has a
mutation, because the seeded search had found neither. Nobody else has reviewed the two fixes.

## 1. A returning member recovers in the genesis log (P5). Fixed

Recovery counts only share holders, except in the genesis log, where none exist. A leaver that has deleted its data
starts there. With one dishonest member, and one that had missed the genesis, it ended its recovery, and then served
height 1 after 26.

| option | result |
| --- | --- |
| Poll again after the genesis seal | Not built. A final certificate can arrive before the seal. |
| Take the anchor as proof of that seal | Chosen, as S13 does. Its holder must reach log 1 to recover, and reports at least that log, so the member without an anchor does not count it either. |

## 2. A reopened height is not synced (S6). Fixed

A backfilled record makes the signer sync the history before its next receipt. After `reopen_missing`, the copy arrived
as a new height instead, below the height that the signer took to be durable. The receipt of height 201 left while height
3 was only in the page cache. Reopening now counts as a backfill. No loss was shown: a power loss would only have restored
the corruption.

## By reading only

- A member with a lost disk stopped counting as faulty once it had a share. With backfill delayed, successive disk losses
  could then remove every copy of an old epoch within the fault bound. The assumption now lasts until it has backfilled.
- S12 can count a returning member's claim from before it deleted its data. It must miss exactly one epoch, retire
  without knowing the roster that adds it again, and then not reach the leaver. Fewer than `f + 1` correct successors may
  then hold the older epochs. Fixed afterward: a claim counts only if it names a share of the successors' epoch.
- Nothing stops a returning genesis member from starting without the anchor, against `docs/membership.md`. S13 then lets
  it vote in the genesis log again. [Fixed afterward](../design/genesis-seal.md).
- A returning member's block votes can complete a second vote quorum of a final height. P1 then needs the holders of that
  height's certificate to refuse it. Until the checkpoint passes the height, only the signer's callers enforced that. The signer now does.

## Read without a finding

- `safety/`, `finality/`, `validator/`, the replica, the control log and the migration of journals.
- The deletions of endorsed entries, endorsement files and bundles; `is_spent` and the succession of identity tables.
- Batched proofs: each claim has an independent weight, a rejected encoding adds no term, and verdicts keep their order.
- A killed process followed by a power loss: the journal, the blobs, the secrets and the history are each synced again
  before a signature relies on them.

## Changed checks of the simulator

| change | verdict |
| --- | --- |
| S5 accepts a durable later view for a vote, and a later lock for a lock | Weaker than the exact record, and justified. A snapshot can supersede an unwritten record, and leaves the state that both writes would have left. Each sent signature is still checked against S1 and S3. It is stricter in reading the current journal, not all records ever written. |
| The operator supplies the anchor (525ebc4) | Weaker, for liveness only, and matched by a new assumption in `docs/security.md`. It needs a missed genesis, an upgrade, a retirement and at most `f` other correct genesis members. In that state an absence costs an operator's action, and not only time. A member with a lost disk never counts as correct again, so the condition is slightly wider than the assumption. |
