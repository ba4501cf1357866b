# Review of keys and ceremonies, before 0.3

A model that wrote none of the code read the key handling of `safety/`, the identity table, the endorsement file, the
control log, most of `dkg/` and the node's secret files. It looked for a lost or underivable share (P7), a secret that is
erased too early or never (S10), violations of P1 or P4 through the control log, and panics. This is no security audit.

It found no violation of P1, P4, P7 or S10. It found one panic in debug builds, and two violations of P8 in the new identity
table. Those two have tests with four members, and controls, in the simulator's `safety/identities.rs`. With their fixes,
1,000 seeds of the model build pass.

## 1. One corrupt file loses the identity table. Fixed

Only the endorsers of an Open had to store its table, and the others fetched it after the seal. With four members, one
correct endorser may remain after a handoff. The test delays the requests for the table until the leaver has retired,
wipes one disk, and corrupts the last copy. Certification can continue, but no ceremony opened in 1,200 s, so the lost
share is never replaced.

| option | result |
| --- | --- |
| Add the table to the endorsement file | Not built. The endorsers of the Activate would have to fetch it first too. |
| Store it before applying the Open, like the roster | Chosen. `q` receivers acknowledge each dealing, so `q - f` correct ones have it. |

## 2. Restarted members derive another table. Fixed

A roster may list a member with an identity whose first epoch is in the future. The table does not record it then.
Without a roster for a later epoch, a member derived the table from the committee in its memory. That has the signed
fields if it came from the chain node, and lacks them if it came from a blob. With two of four members restarted and no
fault, no Open got a quorum, and the epoch carried over.

| option | result |
| --- | --- |
| Refuse such an identity in a roster | Not built. An identity also becomes recordable when the record of its initial key expires. |
| Record no identity without a roster | Chosen. The table then depends only on sealed data. |

## 3. An index overflows on an oversized draft. Fixed

From 513 members, a draft within the size limit can have 65,536 keys. `Open::iterate_requesters` ran before the check of
their count, and its index overflowed. A unit test shows the panic. Only a build with overflow checks had it, so no release
build did.

## Read, without a finding

- Each rule of `retention.rs` against jumps, abandoned ceremonies, inherited keys, and an older sharing that signs a
  higher height. `is_spent` against expiry, overflow and renewals.
- An Open of 0.2 that is running at the upgrade. Its sharing has no table, so unsigned initial keys stay until a
  sharing of 0.3 is final. No upgrade was run.
- R3's exemption, the count of copies, and truncated or corrupt endorsement files.
- A dishonest dealer that makes its own share zero. The derivation and the decoder both accept that public share.

## Left open, by reading

- A sharing that 0.2 endorsed has one copy of each bundle per endorser, also with four members. Fixed afterward by R5.
- An endorser fetches corrupt bundles again, but not those of an endorsement file that was deleted. Fixed afterward by R5.
- An identity names no chain. One whose initial key was erased on one chain is new to another chain's table. [Fixed afterward](../design/identity-replay.md).

## Point hints, derived sub-shares and proofs of knowledge

The decoder's three inversions and its pair sums are exactly the degenerate cases of `docs/dealings.md`, and a zero in
any lane rejects the whole item. The pad binds the ceremony, both indices and both keys. A complaint is judged on the
derived value. The verifier and the receiver check equation 7 on the same bytes and both clear the cofactor, so a
verified encryption yields a record that its receiver accepts.

`checks/dealings.py` follows the two documents, with Python's integers for the hints and arkworks for G1. It agreed with
all 48 cases of `vectors/dealings.json` on its first run. It is not a clean-room implementation throughout: its author
had not read the Rust code of the hints, pads, complaints or the dealing's encoding, but had read the dealer's
polynomial, the bundle records and equation 7. No vector has a point outside G1, or a degenerate `E2`.
