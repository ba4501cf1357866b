# Arithmetic without IFMA

**Problem.** Most cloud processors lack AVX-512 IFMA, and there the formulas of the residue backend ran on 64-bit limbs. A new
benchmark of every operation of a height showed signing, subgroup checks, decompression and signature sums behind blst. It
also showed that hints cost latency: creating one took 2.7 ms, to save each member 0.6 ms. With the combinations, arithmetic
put 21 ms on each height's critical path at 400 members.

`pelagic --max-instruction-set avx2` now runs a whole network on that backend.

## Result

Microseconds on an idle EPYC without IFMA, the middle of three alternating runs. Before is f8007473.
[The benchmark page](../../docs/cryptography-benchmarks.md#operations-of-a-height) has the full table for the new code.

| | before | after | blst |
| --- | --- | --- | --- |
| hash and sign | 196 | 147 | 180 |
| decode, hash and verify | 1,127 | 821 | 1,134 |
| hinted check: prepared key; other key | 450; 592 | 321; 425 | |
| verify and create a hint | 2,723 | 1,212 | |
| G1 subgroup check; decompression | 64; 26 | 41; 17.5 | 51; 16.6 |
| G2 decoding | 153 | 100 | 92 |
| key sum; signature sum, 267 | 157; 225 | 88; 134 | 225; 150 |
| combination: 267; 667 | 4,883; 10,560 | 3,668; 9,114 | 6,268; 12,817 |
| the same after the last partial, with repeated signers | 4,883; 10,560 | 491; 902 | |
| a height's serial sum at 400, computed: new signers; repeated | 20,700 | 12,900; 6,200 | |

The two decompressions remain 5% and 9% behind blst. Neither runs in a height with hints.

With only these changes, `pelagic bench --devnet --churn 0 --validators 100 --heights 100 --round-interval-ms 200 --epoch-length 43200
--phase-window-ms 4000` on that machine went from p50 68–69 and p99 79–83 ms to 54–57 and 69–71 ms. A height took 6.8–6.9 instead of
8.4–8.5 core-ms per validator. Everyone was present, so that run does not show the early weighting.

## Each change

These are minima in microseconds on a loaded 2.8 GHz Ice Lake, which has no cycle counters. blst's rows in the same runs served as
the control, and rows whose control moved are omitted. Changes in one row were measured together.

| change | operation | before | after |
| --- | --- | --- | --- |
| Fused products, a squaring and additions in assembly, returning through memory | G1 multiplication | 100 | 88 |
| | hinted check | 443 | 410 |
| Karatsuba's tower and monic lines | hinted check | 410 | 331 |
| Jacobian coordinates for runs of doublings, and results in registers | G1 subgroup check | 55 | 38 |
| Results in registers, and wide sums in place | G1 multiplication | 88 | 71 |
| | hinted check | 331 | 299 |
| A witness in the cyclotomic subgroup (and the previous row, about 10%) | hint creation | 1,877 | 1,116 |
| The same with IFMA | hint creation | 320 | 271 |
| Affine additions in sums, and all of the above | key sum; signature sum, 667 | 373; 416 | 179; 242 |
| Lanes for sums, with IFMA | signature sum, 667 | 185 | 92 |
| Early weighting: without IFMA; with | after the last of 267 | 3,351; 1,254 | 506; 204 |
| The last bitmap's key is kept, with its lines | hinted check of a vote quorum, from its parts | 83 + 391 | 299 |

**Results in registers.** The guess was that fusing the product with its reduction would close the gap. It gained a tenth. The profile of the
combination then showed about 13% of the time on the instruction after each call. LLVM copies a result that an external function returns in memory,
because the function might keep the address. The copy's 16-byte loads cannot be forwarded from 8-byte stores. Now the assembly returns six registers, and the compiler
stores them where they belong. Double-width sums do not fit, so they are updated in place.

Addressing the constants relative to `rip` made `libpelagic.a` unusable in a shared object. A trial link found that, and the symbols are now hidden. No test covers it.

**The tower.** [An earlier entry](single-pairing-backend.md) chose one set of formulas. Karatsuba gains less than its count of 54 against
144 products suggests, since a double-width subtraction measures a third of a product. It is still a fifth of a hinted check, so it has its own file. Sums
are signed, and a table of 16 multiples of p replaces three conditional subtractions. Pairings are public, so that lookup is allowed.

**The witness.** The verifier checked that f c^(p - z) lies in Fp6, so c was a 2,031-bit power with general squarings. It now multiplies by one Frobenius image first, which
costs 1% of the check. Then c matters only in the cyclotomic subgroup: 1,268 bits, in four digits from a reduced lattice, with cheap squarings. That is
382 cyclotomic squarings and about 220 products, instead of 445 squarings and 450 products. Hints of 0.3.0 satisfy the new check. Creation plus a hinted check (1.53 ms) now
costs about as much as two plain verifications (1.5 ms), so hints save processor time and are neutral for latency.

A failed attempt: 1 / (p - z) is a polynomial in z and p with small coefficients over the denominator 3 * 397, so the final exponentiation's own powers almost
give the witness. A lattice search found no short representation over g and the powers of g^(z / 1191), because the division needs a carry at each power of z. With those carries it counts
470 squarings and 170 products, a tenth less than what was built, and has much more structure. It was not built.

**Early weighting.** No partial signature can be weighted before all signers are known, and each unknown absentee needs another whole multiplication. The signers
are predictable only if exactly a quorum runs. That is also the slowest case, where a combination waits for the last member and for any lost datagram. The collector then
sums the first 15/16 during that wait. If nothing is late, the split costs about 0.3 ms more. A profile of 25 validators with 8 paused showed the path in use. Its effect on a network's
latency is not measured. With one spare member it gains nothing.

## Roofline

A product with its reduction has 72 multiplications and 150 carry additions. On Ice Lake's two carry ports that is 75 cycles, about 24 ns; blst's chain of squarings takes 33 ns per step, and ours 36.

| on Ice Lake, in µs | count | at 24 ns | measured |
| --- | --- | --- | --- |
| combination of 267 | 11,300 additions of 6 products | 1,630 | 3,306 |
| hinted check | about 5,900 product equivalents | 140 | 299 |
| G1 multiplication | about 1,800 | 43 | 71 |

So about a factor of two remains: the products' own latency, additions, scheduling and inversions.

## What lost

**Lanes of doubles** ([patch](arithmetic-without-ifma.patch), a timing prototype whose results are not checked). Eight 48-bit limbs with exact FMA products take 45 ns per element with
AVX2, and 24–27 with AVX-512F, before additions and transposes. MULX takes at most 36. Zen 3 has separate pipes for those additions, so by count it might gain a factor of two
in combinations and ceremonies there. That was not measured, and is the next thing to try.

| counted, not built | estimate |
| --- | --- |
| AVX2 integer lanes, 14 limbs of 28 bits | 1.25 times faster before transposes, with too few spare bits for F2 |
| Short Lagrange coefficients | a common factor saves 255 bits in total, not per coefficient |
| Bos and Coster's method | a fifth fewer additions at 267, but its heap costs as much |
| Updating the key sum by the bitmap's difference | two random quorums differ in 178 keys, and the table needs 80 additions |
| Batch verification of pending heights | wins over hints only from four signatures on |
| Sharing the hash between signing and verifying | `Hasher` already did |

## Constant time

After these changes, `pelagic-bench timing --seconds 1` found no leak on any backend. The largest |t| was 2.6, and at least 376 for the control.

## Packets and ceremonies

ChaCha20-Poly1305 takes 288 ns for 200 bytes without IFMA, and ring 260 ns. That is 12 µs for a height's 41 datagrams, so it is unchanged.

One validator's arithmetic at 1,000 members without IFMA, in single runs of `pelagic-bench compare ceremony-steps --members 1000 --without-ifma`'s code. They ran at different times on the
loaded Ice Lake, where identical runs differ by half, so the ratio is rough. Only the field and curve changes above apply.

| core-seconds | before | after | of which decoding; sub-shares; the public sharing |
| --- | --- | --- | --- |
| genesis | 11.6 | 7.3 | 1.1; 3.1; 1.0 |
| handoff, all present | 12.2 | 8.0 | 0.8; 2.7; 3.2 |

Horner's rule takes 4 µs per commitment, and a random combination of the dealings with 128-bit weights would take 5. Only a check of the aggregated dealing removes that term.
