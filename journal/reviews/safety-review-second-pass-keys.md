# Second review of keys and ceremonies, before 0.3

A model that wrote none of the code read `safety/`, the control log, the endorser and proposer, the share derivation, the
identity table, the endorsement file and the deletions of `docs/protocol.md`, at 6c62929. It looked for violations of P7, P4
and P1. This is no security audit. It found none of P1 or P4, and two of P7, so it is not the pass that finds none.

Both tests have four members and a control. A joiner is absent from its handoff, one member does not endorse it, and the
leaver retires. Two endorsers then hold the joiner's bundle, and one of them is faulty.

## 1. A corrupt copy is never replaced. Fixed

With four members, an endorser stores two copies. After a start it looked only for one intact copy, so a corrupt one stayed
corrupt for the life of the sharing. `safety/bundles.rs` corrupts the second copy a restart and a minute after the first. The
joiner never got its share, and nothing was final in 1,200 s.

| option | result |
| --- | --- |
| Fetch the bundle again | The only other holder may be dishonest. |
| Copy the whole file | Not built. Each file may be corrupt in another range. |
| Write that bundle to its own blob, from any intact copy | Chosen. A fetched bundle is stored in the same way. |

## 2. A rolled-back endorser recovers its share, but not its bundles. Fixed

An endorser's disk returns to a moment after its acknowledgements and before its endorsement. It derives its share, and its
open instances are decided, so the assumptions no longer counted it as faulty. The epoch carries over, and the other endorser
loses its disk. Nothing was final in 1,200 s.

| option | result |
| --- | --- |
| Record the endorsement in the journal | The rollback removes that too. |
| Count the member as faulty until a sharing whose ceremony opened after its restart is final | The first response. It narrowed the promise, and repaired nothing. |
| Every member fetches every bundle of every sharing | Not built. Each joiner and slow member would download them in each epoch: by calculation 57 MB with 133 of 400 absent. |
| Assign each bundle to some members | Not built. With `f` absent, `f` faulty and 40 leavers, each bundle needs 307 of 400. |
| After a start, fetch the bundles of the ceremonies that had opened, unless the receiver claims a share | Chosen, as R5. A member that runs pays nothing, nor do members that return together. One that returns alone while 132 stay absent downloads the 57 MB once, two bundles at a time, at the rate of a backfill. |

With four members, a downloaded bundle had one copy where R3 needs two, and so had the bundles that 0.2 endorsed. R5 writes the
second copy in both cases. It also covers a deleted endorsement file, and runs while a ceremony does.

## Batched proofs of encryption

The batch is sound by reading. Its test passed without the weight of each claim. A new one has encryptions whose only errors
are `G` and `-G` in equation 6, and fails without that weight.

## Read, without a finding

- S13 and the count of share holders. A recovering member applies decisions on any `q` answers, serves and fetches bundles,
  and derives its shares. It polls a peer again until that has a share. So `q` correct members do not wait for each other.
- A returning member with a share of a later epoch: its answer reports a longer log, and does not count for a lagging one.
- Erasure after jumps, abandoned ceremonies, carry-overs and power losses; `is_spent` against expiry and renewals.
- Acknowledgements replayed from another ceremony, duplicate keys in a roster, and equal encryption keys.
- R3's exemption. It depends only on the completion, so the time and the sender of a draft do not change it.
- Retirement with a pending roster or an unspent initial key.

## Left open, by reading

- Bundles are checked after a start and at a few changes of the log, not periodically.
- A member that jumped past a refresh lacks that sharing. If it must then sign a receipt of the skipped epoch again, after a
  power loss elsewhere and a corrupt record, it may need a restart first.

The node's files, the migration and the arithmetic of the proofs were not reviewed.
