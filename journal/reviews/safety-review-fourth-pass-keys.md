# Fourth pass over keys and retirement, before 0.3

A model that wrote none of the code searched for violations of P7, and of P4 through retirement, at 135adb4. It read the key
handling of `safety/`, `sync/`, the control log, the registry, the share derivation, the bundles and the identity table, with
attention to the changes since the [third pass](safety-review-third-pass.md). It also read the changes to ceremonies that
followed: late receivers, early registration and the batches of proofs and completions. This is no security audit, and nobody
else has reviewed its fixes.

It found three violations of P7, and none of P4. So it is not the pass that finds none. Each has a simulator test that finalized
nothing in 1,200 s before its fix, and a control that passed. Two need several corrupt files, of which a seed draws one.

## 1. One dishonest member stops the genesis for good with its seal. Fixed

With four members, only the dishonest one receives the last commits of the genesis log. It serves the decision as a genesis
seal to one correct member, and stops. That member saves the anchor, and by S13 signs nothing more in the genesis log. The other
two are no quorum. Decisions were served only from log files, so nobody applied it, and no correct member derived a share of the
key in that anchor. No height had been certified. No release has the seal. The test is in `safety/genesis_seal.rs`.

| option | result |
| --- | --- |
| Let the holder keep signing | Not built. It weakens S13, and a start cannot tell where an anchor came from. |
| Give the decision to the holder's control log | Not built. It needs a second path into the log, at each start too. |
| Serve the decision from the seal | Chosen. The holder already reports a longer log, so the others ask it. It passes with one or three holders, and after a restart of all. |
| Also store the seal twice | Added. With only the fix above, one corrupt file on the only holder stopped the genesis again. |

## 2. R5 repairs nothing while a recovery cannot end. Fixed

This is the first schedule of the [second pass](safety-review-second-pass-keys.md), with the faulty member stopped instead of
withholding the bundle. Two members then hold a share, so the restarted endorser stays in recovery until the absent joiner returns.
R5 waited for the end of recovery. The corrupt copy stayed corrupt, and a second corrupt file lost the bundle. The test is in
`safety/bundles.rs`.

| option | result |
| --- | --- |
| Restore at once at each start | Not built. It reads every bundle on the queue that derives the share, and downloads before any receiver has claimed one. |
| Restore after 30 s of recovery | Chosen. The deletion of downloaded bundles still waits for its end. |

## 3. Two bundles that nobody serves block all other downloads of R5. Fixed

R5 downloaded the first two missing bundles until they arrived. Of seven members, two dishonest ones each withhold one
acknowledgement, and so have bundles. They claim shares while three correct endorsers in turn replace a corrupt file, which
therefore restore only the absent member's bundle. Then they claim none. After one more corrupt file each, two minutes apart, every
endorser waited for their bundles, and the absent member's was lost. It needs six corrupt files during one sharing, so it is
improbable, but a false claim did harm another receiver. The test is `safety/unserved_bundles.rs`.

| option | result |
| --- | --- |
| Download all at once | Not built. It takes the whole rate from the backfill of the history. |
| Ignore claims | Not built. Every restarted member would download every bundle. |
| Move the first download to the end every 15 s | Chosen. By calculation, 133 such bundles delay another by at most 33 minutes. |

## Demonstrated, but no loss of the key

**Leavers retire without a successor that holds the genesis seal. Not fixed.** In a test that was not kept, every request for the
seal was dropped while three of four genesis members retired in turn. The fourth had missed the genesis. With a quorum that needed
it, nothing was final in 1,200 s. With an anchor from its operator, the chain continued. So under an unbounded delay of one kind of
request, an absence costs an operator's action and not only time. S12 could count only successors that claim the seal, if the
leaver holds one.

## Read without a finding

| subject | what was tried |
| --- | --- |
| R5's choice of sharings | A rollback to before the Open or the Activate. A correct dealer is in every recovery's quorum, so the recovered head is above the Open. |
| R5's deletions | A slow sweep beside a download, a shared common part, and a new sharing during a sweep. |
| late receivers | Duplicates, indices out of range, absent receivers and a list that a dishonest dealer chooses. At most `q - f - 1` members skip a proof, and the completion alone determines them. |
| batches | Each equation has its own weight, and keys are merged only within a ceremony. Acknowledgements are grouped by bitmap, with random weights. An unparsable claim fails alone. |
| early registration | A refresh or another roster at the same position, and a joiner's key that no Open names. |
| keys behind a final sharing | Without `has_generated_key`, a key is erased and made again only at a decided position. |
| S13's replaced initial key | A renewal before the genesis, a lost disk, and a genesis file without initial keys. |
| `genesis_hash` and `staker` | Both are signed, and refused without a `validity`. Neither changes `is_spent`. |
| S12 with one record per peer | Stale claims, a peer that is admitted again, a copied transport key, and a carried-over root. |

## By reading only

- A rollback can lose a registered key that a later Open names. The member then held a share of every live sharing, and no longer
  counted as faulty, although it cannot derive the next one. P7 counts it, as a member that has lost its keys. The assumption in
  `docs/security.md` now does too.
- The table records another chain's identity of a member at an unchanged address. Its higher sequence number can then refuse
  that member's pending address change. The member can sign a new one.
- The vote keys of `q` genesis members can forge a seal for a validator without an anchor, also after they have retired.

The node's files, the data of 0.1 and 0.2, the selection and budgets of drafts, and the curve arithmetic were not reviewed.
