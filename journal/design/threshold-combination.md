# Combining 267 partial signatures

**Problem.** The collector interpolates a signature twice per height while everyone waits. The Rust peers take
23 ms from compressed partials to a verified signature, and the target is 2.8 ms. A reshare repeats the same
multi-scalar multiplication for 267 columns.

Timings are minima from a shared Zen 5 virtual machine, where identical runs differ by up to 1.7x. They
guided tuning only.

## Design

- **One subgroup check, on the result.** The 267 individual checks would take 1.8 ms. A small-order component
  either fails the final check or vanishes from the sum, in which case the signature is the right one.
- **A schedule of affine additions.** The endomorphism turns 267 scalars of 255 bits into 534 of 128 bits.
  Signed Pippenger buckets are summed as binary trees, so each round is a list of independent additions that
  fill the lanes and share one inversion: 1,530 IFMAs per vector, against 2,750 for a complete mixed addition.
- **No running sum.** The usual bucket reduction is sequential. Summing buckets by the low and the high half
  of their index, and then by bit, takes about as many additions in five or six rounds, and leaves one point
  per bit position. Each lane applies Horner's rule to an eighth of those.
- **Exceptional cases.** Equal or opposite operands make the round's product of denominators zero. The same
  schedule then runs with the complete formulas, so a dishonest signer can slow it down but not break it.
- The schedule depends on the scalars only, so a reshare builds it once for all columns.

**Roofline.** About 11,300 additions are 2.2 million IFMAs: 0.41 ms at the measured peak rate.

## Steps

| Change, by itself | Before | After |
| --- | --- | --- |
| Division-step field inversion and the residue backend for the final doublings (landed together) | 1,270 µs | 1,020 µs |
| Barrett instead of bitwise division in the scalar split | 971 µs | 655 µs |
| Interleaved reductions (`batch-lane-field.md`) | 695 µs | 655 µs |
| Lagrange coefficients from the absent indices | 272 µs | 106 µs |

The first three rows time the multiplication alone, each against its own baseline run. The scalar split was
the surprise: 0.8 µs is small for one signature, and the profile put it above every field kernel here.
The whole combination went from 1.66 to 0.81 ms, and to about 1.1 ms with evicted caches.

**Lagrange coefficients.** The first version (commit 85bff7b) multiplied all 71,000 index differences, packed
into 128-bit words. The second starts from the binomial coefficients of the full committee and multiplies by
the 35,000 differences to absent members, seven per word, with a one-word Montgomery step. It never computes
the common factor, because the coefficients must sum to one. It is slower for a few indices out of very
many, which a two-thirds threshold never produces.

From compressed bytes, square roots (0.75 ms in lanes) cost as much as the combination. Uncompressed
partials avoid them for 48 more bytes per message: 1.2 ms against 2.2 ms to a verified signature.

## Counted but not built

| Option | Estimate |
| --- | --- |
| Projective buckets, one window per lane | twice the IFMAs |
| Digits in the Eisenstein integers, with six units per bucket | 7% fewer additions |
| One column per lane in a reshare | saves the transposes (about 10%), but needs 7.5 MB instead of 1 MB |
| Sharing inversions between columns | 6% |

## Commitment polynomials

- **Many polynomials at one index:** Horner's rule with the index in non-adjacent form, one polynomial per
  lane: 45 to 65 ms for 267 of them, depending on the index. A random combination of the dealings would
  need 32,000 IFMAs per coefficient against Horner's 26,000, and would not name the bad dealer.
- **One polynomial at one index** (a complaint): eight segments side by side and an eight-point
  multiplication, 0.33 ms instead of 1.8 ms.
- **One polynomial at all 400 indices:** conversion to the binomial basis (35,000 small multiples), then
  forward differences (additions only): 31 to 37 ms. Horner's rule would take 107,000 small multiples.
- Decoding uncompressed commitments in lanes: 60 to 21 µs per 267 points.

## A margin for the eightfold target

Three machines measured 7.4, 7.96 and 10.3 times commonware's speed from compressed partials. These are medians
(minima) in microseconds from interleaved runs on a loaded machine:

| Change | Operation | Before | After |
| --- | --- | --- | --- |
| Index distances in IFMA lanes, and division steps for the scalar inversion | Lagrange coefficients | 238 (143) | 61 (42) |
| Runs of squarings stay in registers | 267 square roots | 1,407 (1,236) | 1,111 (985) |
| Two vectors in lockstep | 267 square roots | 1,111 (985) | 950 (814) |
| Rounds from each member's rank instead of a loop per bucket | multiplication | 1,494 (934) | 1,393 (918) |
| A branch-free partition per round | multiplication | 946 (903) | 935 (887) |
| That partition and fused chord kernels | multiplication | 1,326 (1,185) | 1,275 (1,174) |

The guess that mispredicted branches dominate the schedule was wrong: after two rewrites it still takes 14% of the
multiplication, and the last three rows are within noise. The field kernels take 52% and the transposes 12%.
`reshare-arithmetic.md` has the later work on commitment polynomials.
