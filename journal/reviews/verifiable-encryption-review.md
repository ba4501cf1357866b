# Review of the verifiable encryption

A model that had written none of the code read `pelagic-dkg`'s `verifiable` and `recovery`, and `pelagic-crypto`'s
`discrete_log` with the batch multiplications that they call. This is no audit. It found no defect in soundness, one in
zeroization, and one missing precaution.

## Sources

| source | read |
| --- | --- |
| DFINITY's `nizk_sharing.rs` and `nizk_chunking.rs`, commit 10b47a8 | both provers and verifiers, and their hash inputs |
| Tomescu's notes on Groth21 | the parameters, both proofs, dealing and verification |
| Groth 2021, sections 6.4 and 6.5 | **no**: only the abstract was available |
| [The project's specification](../../docs/verifiable-encryption.md) | all |

## Checks

| subject | result |
| --- | --- |
| Equations | All six, and the responses `u`, `v`, `z` and `t`, equal those of both sources. Each merged factor in `combine_equations` was derived again by hand, and is in the order of the encoding's points. |
| Fiat-Shamir inputs | Each challenge binds all that DFINITY's does, except the generators and the repetition count, which are constants. The commitments enter through the dealing's hash. The ceremony, the dealer and the member indices are additional. Fields have length prefixes. |
| Bounds | `S` and `Z` are the published formulas for `E = 2` and 128 repetitions. Masks are uniform in `[-S, Z - 1]`, so an attempt succeeds with probability `(256/257)^128` for any chunks. With `E = 2` the published factor `Δ` is 1, so one search suffices. Its blocks cover every magnitude below `Z` without a gap. |
| Batch weights | One private 128-bit weight per equation, including each instance of equation 5. Only one equation has weight 1. |
| Cofactor | The endomorphism and the reduction of scalars change only the torsion part of the sum, which the verifier clears. The receiver projects `R` and `C` before it uses its key. Identity, equal and opposite points make the multi-scalar multiplication use complete formulas. |
| Nonces | Each attempt has new `β` and `σ`, and the node seeds its generator from the operating system. See finding 2. |
| Constant time | No branch or address in the source depends on an honest chunk, a key or an accepted nonce. `decrypt_points` calls `add_affine_vartime`, which branches only on the public ciphertext. The bundle's digest is checked first. The machine code was not read. |
| Zeroization | Chunks, masks, nonces, plaintexts and sub-shares are zeroized, in vectors that do not reallocate. See finding 1. |

## Differences from DFINITY's implementation

- It has 32 challenges of 8 bits, for an error of 2^-256 per hash query. Here it is 2^-128, about the curve's level.
- It hashes to the curve for `X_0`; here the prover knows the logarithm. The distribution is the same, and neither
  verifier checks how `X_0` was made.
- It keeps `β` across attempts; here it is sampled again, as in Tomescu's notes.
- Its commitments are in G2. Tomescu notes that the groups may be equal.
- Its encryption is forward-secure and resists chosen ciphertexts. Here, erasable keys, proofs of knowledge and
  authenticated bundles replace that. The review found no attack on this, and knows no proof of it.

## Findings

**1. Freed memory determined the decrypted chunks.** `invert_batch` and both normalizations freed their scratch vectors
as they were. In `find_small_logarithms`, those hold the projective `z` of `chunk * g`, a function of 16 bits. So a table
would turn a later memory dump into sub-shares, even after the share's erasure. `tests/zeroization.rs` hashes all that
an operation frees, for two secrets; it failed for encryption and decryption, and passes with `ScratchVec`.

| version | search for 400 oversized chunks, against the preceding version in three alternating runs |
| --- | --- |
| Zeroize in every inversion | 2%, 14% and 17% slower |
| The search reuses one scratch vector (chosen) | 1%, 3% and 8% slower |

The machine was loaded: the unchanged version took from 140 to 216 ms. Finding 4,272 honest chunks showed no difference.

**2. The prover's nonces depended on the generator alone**, unlike those of the Schnorr and DLEQ proofs. A restored
snapshot that completes a dealing for other receivers would repeat them, and two responses with one nonce disclose a
combination of sub-shares. `encrypt_verifiably` now also mixes in the dealer's secret and the statement.

`Ceremony::encrypt_oversized_chunks` is public, and its proofs leak the sub-shares, as its documentation says. It was
left as it is, because fault injection needs it.
