# The field backend for one signature at a time

**Problem.** Per height a validator hashes 3 messages, signs 3 times, checks 3 subgroups and runs 3 pairing
checks, each on arrival of one message. There is nothing to batch. With blst that is about 3 ms per validator
and height, the largest CPU cost of the system.

Timings are minima in microseconds from a shared Zen 5 virtual machine at about 3.2 GHz, where identical runs
differ by up to 1.7x. They guided tuning only. Each "before, after" pair comes from alternating runs, so rows
are not comparable with each other, and differences under 5% are not significant.

## Residue number system or lane-parallel tower

Both fill IFMA's eight lanes from a single pairing. A *lane-parallel tower* puts the independent products of
one Fp12 operation in different lanes. A *residue number system* (RNS; VROOM, ePrint 2026/393) spreads one
element over 16 lanes, so a product is 4 multiplications and a reduction 43.

Measured per field element: an RNS product takes 1.9 ns and a reduction 8.8 ns. In the eight-lane field of the
batch operations, either takes 39 ns per vector, 4.9 ns per element. The tower was not built. Its column is
Karatsuba's operation count times these costs, with free additions and shuffles:

| operation, ns | RNS, measured | tower, lanes perfectly packed | tower, whole vectors |
| --- | --- | --- | --- |
| Fp12 product (54 products, 12 reductions) | 222 | 322 | 351 |
| Fp12 square (36, 12) | 174 | 234 | 273 |
| cyclotomic square (18, 12) | 152 | 146 | 195 |

RNS wins or ties against that estimate. It also speeds up G1, which has too few independent products for eight
lanes, and it needs no second set of formulas.

## One set of formulas

Every formula is a sum of products with one reduction per output, schoolbook instead of Karatsuba, over a flat
Fp12 = Fp2[w] / (w^6 - (1 + i)). That is right for RNS, and wrong for 64-bit limbs, where an Fp12 product takes
144 products instead of 54. The guess was 1.2x blst's time without IFMA. Verification measured 786 against
blst's 804, because prepared lines and the absence of additions make up for it, so there is no second tower.
Signing without IFMA stays slower than blst: 137 against 120. The portable code verifies in 1,051.

Lines are evaluated at projective G1 points. That costs 12 more products per line, about 1 us in total, and
saves an inversion of 2.5 us.

## The reduction

- Residues carry square-root scales (Kawamura's Q-RNS), so a product is already the input of the first base
  extension. The script searches for eight primes whose factors are all squares.
- The first extension is not corrected. That only makes the result up to 8 p instead of p.
- The moduli are within 2^9 of 2^50, so the second extension's correction is a plain sum and a shift.
- Moduli of 49 bits would leave more room for lazy additions, but only 11 spare bits in M. Not built.

Instruction costs that decided the schedule, in cycles: IFMA latency 4, two per cycle; a vector addition has
latency 2; a lane rotation 5; a store followed by a broadcast load 11. An IFMA and a rotation together take
0.75 cycles, an IFMA and a broadcast load 0.55.

## What each change gained

| change | commit | pairing check, prepared key | fresh key | G1 multiplication |
| --- | --- | --- | --- | --- |
| portable limbs | 6f886d2 | 939 | 1,090 | 112 |
| MULX and ADX | d756512 | 730 | 847 | 85 |
| RNS, all reductions unrolled | d756512 | 114 | 164 | 28 |
| one shared reduction loop with broadcasts from memory | 8526211 | 117, 100 | 155, 117 | |
| fold with one 64-bit product; constants folded at compile time | 6ef76b8 | 100, 98 | 117, 113 | 25.1, 20.4 |
| lazy additions in the curve formulas, doublings in one loop | 5fc0508 | | | 22.0, 20.1 |
| Fp12 in place, lazy additions, batched Frobenius | 5fc0508 | 105, 96 | 128, 108 | |
| store each sum when it is complete (fewer spills) | 0bce621 | 95, 89 | no change | |

rustc ignores `inline(never)` on a function with target features. Moving the attribute to a wrapper (e6c0938)
shrank the backend from 143 KB to 101 KB at equal speed. Evicting the core's L1 and L2 before each operation
adds about 5 us to a pairing check. The shared L3 stays warm in that test, so 400 processes may pay more.

The best complete run: verification from bytes 129 (blst 804), signing 42 (blst 120), pairing check 84 prepared
and 102 fresh, hashing 24, G1 multiplication 21, subgroup check 12, inversion 2.5.

## Roofline

A prepared check has about 7,400 reductions of 45 operations on the two multiplier ports (`vpminuq` runs there
too) and 136,000 for products: 470,000 operations, 73 us, plus one inversion. The measured 84 is within 15%.

G1 is bound by latency instead. A reduced product has a dependency chain of about 90 cycles, and a doubling is
two such levels. It takes about 290 cycles where throughput would allow 175. A square root is 457 serial
products, 13 us. These are the remaining gaps.

## What did not help

- **Right-to-left exponentiation** (616bc35, removed in b767197) takes the multiplications off the chain of
  squarings. The guess was 15%. Decompression gained 5% (14.3, 13.6), and hashing, which runs two
  exponentiations in lockstep, lost 3% (24.5, 25.3). Validators hash at every height and receive uncompressed
  points, so it went.
- **Broadcasts from memory for G1's three or four sums:** subgroup check 13.1, 14.2. The latency outweighs the
  free ports, so the reduction has two schedules.
- **Split accumulators for three or four sums:** 13.1, 12.9, within noise. They stay for one or two sums.

Estimated and not built:

- Karabina's compressed squaring saves a third of each cyclotomic square, but an inversion costs as much as 50
  of those savings. An inversion-free variant might gain 6 us, with a degenerate case at f = 1.
- A joint table for both prepared lines saves 10 of 32 reductions per step, about 4 us, and doubles the table
  that each process reads cold.
