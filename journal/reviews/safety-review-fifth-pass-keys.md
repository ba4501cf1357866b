# Fifth pass over keys and retirement, before 0.3

A model that wrote none of the code searched for violations of P7, and of P4 through retirement, at 39fbc78. It read `safety/`,
`dkg/`, `reconfiguration/` and `sync/`, with the fixes of the [fourth pass](safety-review-fourth-pass-keys.md). It also read most of
what that pass had left out: the verifying side of `pelagic-dkg`, the node's blobs and secrets, and the key rules of 0.2. It then
read the later changes to those modules, up to f65ff85. This is no security audit, and nobody else has reviewed its fixes.

It found two violations of P7, and none of P4. So it is not the pass that finds none. Each test failed before its fix. With the
fixes, 500 mixed seeds and 3,000 seeds of the `key` attack pass in the model build.

## 1. Endorsements of 0.2 and 0.3 form a quorum in which no correct member has verified a proof. Fixed

R3 lets `q - f - 1` members skip a proof. In 0.2 they start at number `-x mod m`. The commit that added late receivers (563fdff)
made them start at `x mod m`. An endorsement signs the same digest in both versions, and a ceremony continues across an upgrade.

With four members, a dishonest dealer encrypts random bytes to a correct receiver. One correct member endorses its draft before the
upgrade, and another one afterward. Each skips the proof, and the dealer's own endorsement completes the quorum. That receiver can
never derive its share, so the key is lost once the old shares are erased and the dealer stops. The dealer chooses `x`, so the
same works for larger committees. No release has the fault.

A unit test in `safety/completions.rs` has the selection of 0.2. It showed that members 1 and 3 of four skip one proof. The attack
was not run on real binaries. The seeds cannot find it, because both of their wire versions run the same code. The directed test of
an invalid encryption chooses `x mod m = 0`, where the two selections agree.

| option | result |
| --- | --- |
| Verify every proof in a ceremony that 0.2 opened | Not built. It adds a case, and arithmetic just after a restart of all. |
| Sign another statement in 0.3 | Not built. It changes a signed format for no other gain. |
| Select as 0.2 does | Chosen. Version 0.2 cannot decode a completion with late receivers, so it endorses none of those. |

## 2. A power loss and one corrupt file stop the genesis for good. Fixed

The fourth pass lets a holder of the anchor serve the last decision from its genesis seal. But a member that applied the decision
saved the anchor first, and the seal and the checkpoint afterward. With four members, only one correct member receives the decision.
It loses power in between, its genesis log file is corrupt, and the dishonest member stops. By S13 it signs nothing more in that log,
and the other two are no quorum. No height had been certified, and the interval is a few disk writes.

The test is in the simulator's `safety/genesis_seal.rs`. Its seed determines which pending writes complete. Three of 16 seeds
finalized nothing in 1,200 s. All 16 passed without the corrupt file.

| option | result |
| --- | --- |
| Adopt the group key only from the stored seal | Not built. The log would be in epoch 0 for a while without an anchor. |
| Store the seal in the job that writes the log files, before them | Chosen. After them, a start could still take the anchor from the log alone. |

## Read without a finding

| subject | what was tried |
| --- | --- |
| R5 during a recovery | Deletions on a partly replayed log, and a jump to the second of two refreshes. They rest on decisions and final certificates only. |
| R5's rotation, and silent sources | A sole holder that has timed out, with attempts that start again at each turn. Refusals soon reach an attempt that considers every peer, and other timeouts displace it from the list. |
| batched proofs | Each factor against equations 1 to 7, the weight of equation 6, the offsets of later claims, merged keys, and an unparsable claim. |
| batched acknowledgements | Points outside G1, equal messages, and bitmaps with padding bits or another length. |
| acknowledged sub-shares | An ephemeral key, a plaintext or a small-order component that the check accepts and the derivation refuses. A sharing that an endorser derives and a returning member cannot decode. |
| oversized chunks | The verifier's bound against the search's, for fewer than `f` receivers. |
| drafts and budgets | A draft that names items of another ceremony or dealer, eviction, and the deletion of losing entries. |
| slower turns, fewer announcements | Two delays of a handoff, by reading, both removed in f65ff85: a late endorsement of another entry excluded its sender from every announcement, and a pause during a check postponed a turn without a limit. |
| data of 0.2 | Inherited keys, acknowledged ciphertexts, bundles of a running ceremony, and the bytes of a repeated dealing. |
| S12 | A receipt that only the leaver sees, followed by a power loss and a corrupt record. A joiner that found a successor before it was listed. The removed inventory after a recovery. |
| files | Interrupted erasures and imports, an initial key that is imported twice, and deleted blobs that reappear. |

## By reading only

- A running member does not notice a corrupt sharing, Open or committee while it has the decoded object in memory. It serves
  them from the disk, so it refuses those requests until its next start. The second pass noted the same for bundles. With four
  members, two such files, however far apart in time, leave a returning member without a source.
- A member whose corrupt decryption key was removed keeps its share, and asks for no refresh. If it misses the next Open, it
  inherits that key and gets no share. P7 counts it, as a member that has lost its keys, but its status shows a share until then.
- S12 still does not wait for a successor that holds the genesis seal, as the fourth pass showed. A claim alone would not
  suffice: a recovered successor with a whole history asks no former member for it, so that leaver could never retire.

The field and curve arithmetic, the decoder of point hints, the prover, the journal's files and the data of 0.1 were not reviewed.
