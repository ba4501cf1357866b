# The eight-lane field for batch operations

**Problem.** Combining partial signatures, batch verification and resharing are thousands of independent
field products each. A scalar product costs about 28 ns; AVX-512 IFMA can do eight at once.

Timings are minima from a shared Zen 5 virtual machine, where identical runs differ by up to 1.7x. They
guided tuning only; differences under 5% are not significant.

**Roofline.** A product of eight 52-bit limbs takes 128 IFMA instructions, a square 72 and a Montgomery
reduction 128 to 136. A loop of 256 independent IFMAs took 48 ns, so a reduced product cannot be much below
6 ns per element.

## Where carries go

IFMA reads 52 bits per limb, so an operand needs its carries propagated. Stand-alone kernels, per eight
products, throughput (best of three runs):

| Kernel | ns |
| --- | --- |
| No carry handling (a lower bound, incorrect) | 56 |
| Carries on both operands and on the result | 72 |
| Carries on the operands only (chosen) | 66 |
| Square, carries on the operand and the result | 54 |
| Square, carries on the operand only (chosen) | 41 |

The guess was that the 22 shifts and additions of a carry chain would be free beside 264 IFMAs, since Zen 5
has two more vector pipes. They cost 5 to 8 ns each. So limbs stay signed and unnormalized, a sum is one
instruction per limb, and only a product's operands are normalized. The mask after a carry is unnecessary
because IFMA ignores the upper 12 bits. The price is rule F4 (at most eight reduced terms per sum), which
random tests cannot check: typical limbs are far below the worst case. `field/bounds.rs` runs the formulas
on a field that tracks the worst case.

R = 2^416 leaves 35 spare bits, so no operation needs a conditional subtraction, and negative values need
only one fixed offset. Converting from the scalar field's R = 2^384 is a 32-bit shift and a quotient
estimate: 16 IFMAs instead of a product.

## Inlining

| Design | Release build | 267 subgroup checks | 267 polynomials | 400 G2 keys |
| --- | --- | --- | --- | --- |
| Every product inlined into the formulas (commit f841add) | 70 s | 1.53 ms | 39.1 ms | 6.1 ms |
| Products and reductions compiled once (f477981, chosen) | 12 s | 1.76 ms | 45.6 ms | 7.5 ms |

Inlining lets the compiler share an operand's carry chain between products and keeps sums in registers. It
gains 0 to 18% (4% on the threshold combination, the only use on the certification path), and every test
build of the workspace would pay a minute for it.

Later changes, each by itself:

| Change | Effect |
| --- | --- |
| Interleave product rows with reduction rows in the fused product | 267-point multiplication 695 to 683 µs |
| Reduce two sums in one kernel | 683 to 655 µs; sum of 133 G2 keys 46 to 40 µs |
| Move `inline(never)` to a wrapper, as the compiler ignores it beside `target_feature` | 118 KB less code, no significant change in time |

## One set of formulas

The lanes implement the same `Field` trait as the single-element backends, so the curve, subgroup,
square-root and hash-to-curve formulas exist once. The batch algorithms are generic over the width, and the
path without IFMA is the same code at width one. That path is 5 to 11 times slower.

Jacobian doubling would take 1,490 IFMAs against the complete formula's 1,900. By operation count it saves
14% of a subgroup check and 12% of a polynomial evaluation, but needs a second set of formulas with
exceptional cases that untrusted points can reach. It was built later: see `reshare-arithmetic.md`.

## Where the lanes lose

- **Summing keys.** Every validator subtracts 133 absent keys from the committee's total at every height.
  With warm caches the lanes take 40 µs and the single-element backend 44 µs. With evicted caches, and with
  the signature check that follows, the medians of 24 alternating runs were 358 and 326 µs (the minima were
  equal): the single-element backend shares its code with the pairing. Validators always run cold, so commit
  31e2e76 removed the lane version. Summing 267 signatures, on the collector only, went from 34 to 53 µs.
- **Fewer than five subgroup checks.** One vector takes 55 µs and one single-point check 12 µs.
- **Pairings.** By operation count, eight pairings in lanes need 4.8 million IFMAs, about 150 µs each. The
  single-element pairing takes 130 µs, so there is no lane pairing.
- **Secret multiplications.** The count predicts about 13 µs per point against the measured 22 µs: 15 ms of a
  reshare. That does not justify a second constant-time implementation, so the lanes see public data only.
  Verifiable encryption later reversed this: see `verifiable-encryption.md`.
