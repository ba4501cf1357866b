# Review of the protocol and the cryptography

This is a model review, not a security audit. The model that did it had written none of the code, and read it at 5f0ddc6 (the node at 12beb14). Every finding came from reading, and no attack was reproduced. After the fixes, simulator seeds 0 to 399 passed. Only the registration and entropy fixes have tests of their own.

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

The primitives' logic, the threshold and batch code, `pelagic-dkg`, certificate decoding and verification, the Noise resolver and the contracts were read. The field arithmetic, the pairing, SHA-256, the X25519 ladder and the SIMD kernels were not: they rest on the tests against published vectors, blst and RustCrypto. Passages of EIP-2537, Noise and the hash-to-curve specification were opened. RFC 8439, 7748 and 5869 and the BLS draft were compared from memory, with the draft's tags checked against other implementations.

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
