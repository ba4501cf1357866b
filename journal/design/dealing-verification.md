# Dealing format and verification

## Problem

At 400 members, every validator receives up to 400 dealings of 267 commitments: 106,800 points. commonware's reshare takes 14 s per validator, mostly in decompression and subgroup checks. The target was 700 ms, within a 64 MiB process.

All timings here are CPU time on one thread of a shared, loaded Zen 5 virtual machine, where identical runs differed by up to 1.5x. They guided tuning only. The command is `pelagic-bench compare ceremony-steps`.

## Options

Verifying 400 reshare dealings, medians of five interleaved rounds:

| design | time | gain by itself |
| --- | --- | --- |
| compressed points, square roots in eight lanes | 360 ms | |
| y coordinates sent as hints, one dealing per call | 80 ms | |
| y coordinates, signatures and proofs batched by 64 | 49 ms | hints 311 ms; batching 31 ms |
| y coordinates, batched by 8 | 45 ms | none beyond noise |

**Hints against bytes.** The hints add 12.8 KB to a 25.9 KB dealing, or 5.1 MB per validator and ceremony: 41 ms at 1 Gbit/s, against 311 ms of CPU. Below about 130 Mbit/s the compact form is faster. Both stay, because disks hold the compact form. The hints follow the signature and are not hashed, so one dealing has one hash. The cost is that a forwarder can corrupt them, so that error does not blame the dealer.

**Checking a hint.** The first version (68648dc) re-compressed each decoded point and compared the bytes, which costs two Montgomery reductions per point. 98b1d93 takes the sign from the bytes of y. The fastest of nine samples fell from 80 ms to 73 ms; the medians overlapped.

**No subgroup check per commitment.** Commitments stand for their projections onto G1, and only the 267 combined ones are checked. This was never built the strict way. From the 9.4 µs of a batched decode with its check and the 2.9 µs of a square root, it would add about 0.7 s. The receiver and the judge of a complaint call one function, so they cannot disagree about torsion. The constant commitment is compared strictly: every validator does the same, and it is a byte comparison.

**Schnorr signatures as (R, s), not (c, s).** They are 16 bytes longer, and can be batched. Per signature, fastest of 15 samples: 51 µs alone, 43 µs in a batch of 4, 24 µs in 8, 18 µs in 64. R is subgroup-checked in the batch, because a random weight cancels an order-3 offset one time in three and validators would then disagree about a dealing. A failed batch falls back to single checks, at most 64 per batch. The same code is the proof of knowledge. BLS signatures were not tried: each has its own message and key, so each costs a Miller loop.

**Genesis gains more from batching**, because of the pairing check on the G2 term: 248 ms one at a time, 121 ms by 8, 74 ms by 64.

## Rejected on paper

- A random linear combination of all polynomials before one evaluation. With 128-bit weights it costs about as much per point as Horner's rule at a 9-bit index, and a failure needs a search. Horner's rule names each cheating dealer at no extra cost.
- Letting a leader publish the combined polynomial while each member checks it at its own index. The 134 honest checks in a quorum do not determine a polynomial of degree 266.

## Wrong guess

`Ceremony::new` first refused two receivers with one encryption key. Colluding receivers can both prove possession of one key, so they could have made a decided Open entry unusable. Equal keys are harmless, since pads bind the receiver's index, and are now accepted.

## Result

| step, 400 dealings | reshare | genesis |
| --- | --- | --- |
| verify 400 registrations | 21 ms | 21 ms |
| create a dealing | 17 ms | 17 ms |
| verify dealings | 49 ms | 74 ms |
| check sub-shares | 112 ms | 112 ms |
| combine, and evaluate 400 public shares | 180 ms | 50 ms |
| derive the share | 6 ms | 9 ms |
| whole, measured separately | 383 ms | 287 ms |

Three quarters of a reshare is curve arithmetic in the two batch kernels. Judging a complaint takes 0.54 ms. A dealing takes 39.6 KB of heap, so 400 take 15.8 MB; verifying them and checking sub-shares needs 0.3 MB more.

## Known limit

A last dealer can cancel the leading coefficient. It then cannot give valid sub-shares to more than 265 receivers in a reshare, so this needs honest receivers that miss the complaint window. Derivation reports `DegeneratePolynomial` and the ceremony yields no sharing.
