# Fourth pass over safety, before 0.3

A model that wrote none of the code searched for violations of P1 and P4 at 484c825, mainly in the changes since the
[third pass](safety-review-third-pass.md). It read the agreement rules of `safety/`, `finality/`, `replica/`, `consensus/`,
`certification/`, the migration, and the node's storage and upgrade code, and compared them with the sources of 0.1 and 0.2.
This is no security audit, and nobody else has reviewed its fix.

It found no violation of P4, and none of P1 at heights that only 0.3 has signed. It found two of P1 at heights that are open
during the upgrade, so it is not the pass that finds none. Both were shown with three signers and handwritten records of 0.2,
not with its binary. The seeded search has no such journals.

## The schedule

A, B and C are correct, and the fourth member signs everything. The chain nodes submit hash `x` with the wrong parent `p`.

1. Under 0.2, A and B vote for it in view 0. A locks `p` and `x`, and signs the child `c`.
2. A sibling of `p` becomes final, and the chain nodes correct the parent of `x`.
3. B and C vote for the corrected `x` in view 0. C locks it and signs `c`, which is now certified.
4. A and B have no lock in that instance. They certify a sibling of `x` in a later view.

S14 must forbid B's second vote.

## 1. A journal of 0.2 can lack the first vote (P1). Fixed

A snapshot of 0.2 has only the newest vote of an instance, so the migration inferred earlier ones from the journaled blocks.
But step 2 removes those blocks. If B had also voted in a later view, and then compacted its journal, 0.3 cast the second vote.
`vote_that_a_legacy_snapshot_dropped_causes_no_conflicting_certificates` failed before the fix. By reading, an evicted block and
a reserved vote of 0.1 were missed too.

| option | result |
| --- | --- |
| Let S4 ignore a lock on a branch that has lost | Not built. A has signed `c` before the upgrade. |
| Infer votes from the journaled quorums too | Not built. B need not have seen one. |
| Record an unknown vote, which S14 takes to be a version of every hash | Chosen. If too many members have one, that height is decided in view 2. After 0.1, whose members reserve every next height, that is normal for one height. |

## 2. Version 0.2 casts both votes itself (P1). Not fixed; its assumption is restored

The proof said that 0.2 accepts one version of a hash. It accepts a second one once step 2 has removed the first. With both
votes in B's journal, the same test fails after the fix too. Release 0.2 assumes that a hash commits to its parent, and
`docs/security.md` had dropped that assumption with S14. It now states it for validators that still run 0.1 or 0.2.

| option | result |
| --- | --- |
| Require a certified parent at the heights of the own legacy records | Not built. C may have no such record. |
| Require it for one pipeline depth after the first recovery | Not built. It stops C's signature under 0.3, and serializes the backlog of every upgrade. The assumption would remain, since by reading 0.2 alone can run all four steps. |

## Read without a finding

| subject | what was tried |
| --- | --- |
| S14 with S1 to S4 | Signers of one child of which some saw one version certified and the others had locked another; locks in an instance whose parent has lost; the first height, whose instance has every parent; a returning member's votes. |
| void quorums | One in the view of the lock, of a certificate, or above the voter's view; a void value justified by timeouts; a final round from an early final height. Each release needs a vote quorum that the proof already excludes. |
| restarts | Early votes through replay, snapshots that supersede unwritten records, and a second start before the first compaction. The final round comes from the checkpoint, and a lower one only releases fewer locks. |
| S13 and the genesis seal | A seal of another log, entry or key; a seal that arrives after recovery in the genesis log; renewed keys, and a genesis file without initial keys. |
| J4 | Both orders of two torn replacements, a torn erasure, and a killed process before a power loss. Both files are synced before the first commit. |
| upgrades | A switch signs and deletes nothing. The format version is written before the journal is opened, so 0.2 cannot resume a converted journal. |
| V6 | Its votes pass through the signer, and name only a candidate or the value of a quorum. |
| a restarted recovery | It has a new nonce, and keeps no earlier reply. |

## By reading only

- S14 spans the instances of a height. A member with a lost disk must therefore count as faulty until those heights are
  final, also if their instances were on a branch that has lost.
- The ledger compares hashes, so it would not report two certificates of one hash with different rounds as a conflict.
- A validator without an anchor accepts any seal that `q` vote keys of the genesis members sign. Those keys are never erased,
  so it relies on that committee's fault bound for good.

Ceremonies, the control log and the history's files were not reviewed.
