# Review of the protocol and the cryptography

These are two model reviews, not a security audit. Neither model had written the code that it read. Every finding came from reading, and no attack was reproduced.

The first review, in the next two sections, read 5f0ddc6 (the node at 12beb14). After its fixes, simulator seeds 0 to 399 passed. Only the registration and entropy fixes have tests of their own.

## Protocol

All of `pelagic-protocol` except the report types was read for violations of P1 to P6, wrong erasure, deadlocks, and panics or unbounded cost that a peer's message can cause. No violation of P1 to P4 and no reachable panic was found.

| finding | who could cause it | effect | fix |
| --- | --- | --- | --- |
| A reply with the wrong bytes marked an object as pending, which dropped the correct reply, and cost its sender nothing. | one member | Voters load no log entry, so the chain stops at the epoch boundary. | 2397f99: check the hash first, and ignore the sender |
| A registration for a later ceremony evicted the one for the next, which voters still required. | one member | No Open passes: no genesis and no handoff. | ec78cfa: keep both |
| The start-up seed stayed in a live stack frame and determined every later secret. | a memory dump | Erased decryption keys and dealings can be reproduced. | 72efb27: add entropy every second |
| A recovering validator counted itself in the poll, but not its own certificates. | a power loss and `f` liars | It serves a lower `latest` than before (P5). | 0591d54; 57b6b45 is the same fix, found independently |
| After one timeout, any peer could answer a history request. | any peer | Invalid batches take seconds each and block catch-up. | fa76618: accept only peers that were asked |
| Demotions of a past term were verified on every replay. | one member | A pairing check per message on the protocol thread. | 635d949: once per peer and heartbeat |
| False inventories and junk replies displaced the leader's fetches from honest voters. | one member | Every handoff carries over. | ee6a1ef: bound each peer's effect |
| Guests could occupy all 32 serving jobs. | anyone | Members cannot fetch history, decisions or dealings. | 1715f45: 12 for all guests |
| A receiver wiped just before an Open never answered. | a disk loss | Qualify and Activate each wait a whole window. | 0622555: it reports the lost key |

Most of these have one cause: an unverified message occupied a resource that the honest message needed. Simulated random faults do not find that class.

### A suspicion that was wrong

`DegeneratePolynomial` does not abandon a ceremony, which looked like a deadlock that one dealer could cause. To cancel the leading coefficient, a dealer must fix a commitment whose logarithm it does not know. With the constant term also fixed, it can give valid sub-shares to at most `q - 2` receivers. At least two of the `q` correct ones complain, and a late complaint reopens Qualify. With more than `f` faults, a handoff carries over and a refresh ends at the next handoff, but a genesis must be restarted from empty directories.

### Left as they are

- A coalition can force a carry-over. Each late complaint against one of its own dealers costs a phase window, and several members together can still crowd the leader's fetches. Certification continues.
- A member that shows its refresh request to only some voters can make the log's views time out, which lengthens the view timer for the next entry.
- Rate limits are per peer, and there is no shared budget for verifications.
- A member that makes no progress for 10 s in fetching a missed ceremony erases its decryption key and needs a refresh. Fixed later: it asks for the refresh, but keeps the key and goes on fetching.
- Stored entries, committees and sharings are never deleted.

## Cryptography

The primitives' logic, the threshold and batch code, `pelagic-dkg`, certificate decoding and verification, the Noise resolver and the contracts were read. The field arithmetic, the pairing, SHA-256, the X25519 ladder and the SIMD kernels were left to the second review. Passages of EIP-2537, Noise and the hash-to-curve specification were opened. RFC 8439, 7748 and 5869 and the BLS draft were compared from memory, with the draft's tags checked against other implementations.

| specification | checked | result |
| --- | --- | --- |
| RFC 9380 | `expand_message_xmd` in Rust and Solidity; the SWU map's exceptional case and sign; cofactor clearing | matches |
| RFC 8439 | the one-time key from block 0; padding and lengths; clamping; the final reduction; a constant-time tag check before decryption; counter overflow | matches |
| RFC 7748 | clamping; the masked top bit; rejection of a zero secret | matches |
| RFC 5869 | extraction, chaining and the 255-block limit | matches |
| BLS draft | canonical encodings; identity and subgroup checks; proofs of possession before aggregation | **One mismatch.** Vote keys proved possession but signed with the basic ciphersuite's tag. The two tags differed, so it was not exploitable. Fixed in d239700. |
| Noise | the nonce encoding; the XX message sizes; the prologue; separate counters per direction; the responder's identity | matches |
| EIP-2537 | the final addresses; encodings; rejection of the identity; a subgroup check on both points; the weight's binding; missing precompiles | matches |

For dealings: the signature and context, the exact counts, the ephemeral key's proof, the constant term, the plaintext range, the unchanged key and the nonzero leading coefficient are all checked. Commitments use the cofactored equation on the receiver's and the judge's path alike, and every other point is checked strictly. A reshare's constant commitment is compared as bytes, which is stricter and the same for everyone. The DLEQ challenge covers the context, both bases, both values and both nonce commitments.

**`sum_subgroup_products` is sound.** Windows do not overlap, and a digit's magnitude fits its window, so a point enters each of the 129 bit sums with a coefficient of -1, 0 or 1, and those coefficients sum to its weight. A script confirmed both for every window count on 36,176 cases. Two weights therefore differ by 1 or 2 in some bit sum. The cofactor is odd, so that multiple of a small-order component is not zero, and at most one weight hides it. The window boundaries depend on the weights only through events of probability about 2^-127 per point, which the comment's bound omits.

**`Scalar::generate_weight` is sound.** `low + high * z^2` with 64-bit halves is injective, because `z^2` exceeds 2^64 and the sum is below the group order. Its callers check subgroup membership separately. Bisection reuses the weights across ranges, which multiplies the error bound by the number of checks.

## Second review: the arithmetic kernels

It read, at 3920e5f, what the first had left out: the 64-bit, MULX, residue and lane backends, the inversion, the curve formulas, the pairing, SHA-256, ChaCha20, Poly1305 and X25519. The generated constant tables were not checked digit by digit. **No wrong result, overflow or secret-dependent branch was found.**

### Bounds

Each bound was derived again, without a proof tool. These are the tightest:

| kernel | worst case | limit |
| --- | --- | --- |
| residue `fold_sum`: the high half times 2^52 mod m | 15.75 * 2^60, for a 10-bit offset | 2^64 |
| lane limbs after eight additions | 1,856 * 2^52 | 2^63 |
| residue reduction at magnitude 2^13 | 9.4 p | 10 p |
| inversion coefficient after 15 batches | 7.5 p | 8 p |
| 64-bit reduction of 14 products and an element | 3.42 p | 4 p |
| X25519's top carry times 19 | 2^63.6 | 2^64 |
| X25519 IFMA product limbs | 2^60.1 | the bias, 2^61 |

Three statements were wrong, none with an effect (fixed in 4a684b7). `fold_sum` claimed a high half of at most 15 * 2^48, and gets 15.75 * 2^48. A lane reduction was said to be non-negative, and is not after `accumulate_element`. Point encoding was listed as constant-time, but G2's branches on a coordinate; only public keys are encoded in G2.

### Specifications and vectors

| specification | text opened | new vectors, on all three backends | result |
| --- | --- | --- | --- |
| RFC 8439 | sections 2.5 to 2.7, the start of 2.8, and appendices A.3 (from vector 5) to A.5 | 316 of Wycheproof; A.3 vectors 10 and 11 | matches |
| RFC 7748 | section 5's decoding and ladder, from a draft and from quotations | 518 of Wycheproof | matches |
| RFC 5869 | section 2, from quotations | 83 of Wycheproof, and 174 for HMAC | matches |
| BLS draft | proofs of possession, the ciphersuites and the security considerations | | matches |

Two kinds of input had no test. The RFC's Poly1305 carry vectors have at most 4 blocks, and the SIMD code starts at 16. A field element has the largest residue in all 16 lanes only if it is a negated zero. `tests/carries.rs` and `field/rns/tests.rs` now cover both, and passed at once.

### Constant time

A throwaway tracer single-stepped an x86-64 release build of 9a858af, and compared every instruction address and data address across four secrets: the two extremes and two random ones. It flagged a variable-time control, and **found no difference** in these:

| operation | backends | instructions with IFMA |
| --- | --- | --- |
| BLS signing and encoding | IFMA | 223,378 |
| BLS key derivation | IFMA | 523,682 |
| X25519 shared secret | all three | 116,033 |
| X25519 public key | IFMA, AVX2 | 65,642 |
| ChaCha20-Poly1305, 1,100 bytes | all three | 7,536 |
| HKDF | all three | 4,069 |
| secret scalar arithmetic | all three | 671 |

Not traced: BLS without IFMA, and the batch multiplications by secrets, where two runs timed out on a busy machine.

## Second review: the speed work from 3920e5f to 9b5dbb4

| finding | effect | fix |
| --- | --- | --- |
| A node with an empty history became ready when its recovery ended, even if that was after four failed history requests. This predates the speed work. | It answered 404 instead of 503 for final heights. | ae9c1c9 |
| After a restart of all, ceremonies waited until no block instance was left. A vote reservation, added at the same time, always leaves one. | They always waited the whole timeout, 3.2 s at 400. | 29c9d09 |
| No test depended on the comparison that is a verification hint's curve and subgroup check. | None yet. | 67adcfe adds one |
| Log colors were requested on a terminal, but only workspace builds have the feature. | A debug build of `pelagic` alone panicked at start-up (reproduced). | 257d93d |
| Ceremony broadcasts yield to an unfinished height even when that height awaits the ceremony, as at genesis. | Dealings take up to six times as long, which matters only for phase windows of a few seconds. | 9b5dbb4: not at genesis, and at most three times otherwise |

**Verification hints are sound.** r divides p - z, so a Miller value f with f c^(p - z) in Fp6* has a final exponentiation of one. The signature equals a multiple of a curve point by the cofactor, so it is in G1. That equality relies on complete addition formulas: incomplete ones could yield (0 : 0 : 0), which compares equal to every point.

**Vote reservations keep A1.** The reservation is durable before the vote leaves, every snapshot repeats it, and it is pruned only with its instance. A restarted validator casts no new vote in that view.

**Standbys affect only liveness.** A certificate still needs `q` locks, and a receipt `q` durable copies. **The Jacobian fallback is complete:** every exceptional case makes `z` zero, and each later `z` is a multiple of it.

Two simulator changes were checked for strictness. `O1` now accepts a vote under a durable reservation, and still checks it against `A1`. Fault-free runs no longer withhold a roster; the seeded runs draw the same numbers as before.

## Duplicates and dead code

Of 47 pairs of similar passages, one group was the same logic: three copies of the code that forwards `Validator`'s methods (merged in b54af6a). The testbed's certificate parser is separate on purpose, and the rest match in shape only. A search by name found no unused dependency, and no function without a caller; `get_compact_dealing_size`, `is_dealer_fault` and `multiply_generator_vartime` are called only by tests.
