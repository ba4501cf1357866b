# Verification hints and the table of vote keys

**Problem.** In a profile of 400 validators, cryptography was half of the CPU time, and three signature checks
per validator and height were most of that. All validators check the same three signatures, which the
collector has just checked.

Timings are medians in microseconds from interleaved runs on a loaded Zen 5 virtual machine, unless marked.
Rows come from different runs and are not comparable with each other.

## Hints

The collector sends 432 bytes with each signature. `bls/hint.rs` lists the parts, and `pairing/witness.rs` has
the argument. The parts were built together, so only their sum is measured.

| | Without a hint | With a hint | Creating it |
| --- | --- | --- | --- |
| Decode and verify, prepared key | 315 | 116 | 577 |
| Decode and verify, fresh key | 360 | 161 | |
| Prepared key, quiet machine | 151 | 58 | 260 |
| Fresh key, quiet machine | 174 | 81 | |

- The published residue witness needs a second value to scale the Miller function into a cube. Checking the
  equation modulo Fp6 removes it, because p - z is coprime to (p^6 + 1) / r, and halves the witness to 288 bytes.
- The witness is a 2,031-bit power. Six base-p digits share 382 squarings. Writing the exponent as a polynomial
  in z came out no cheaper by operation count.
- A failed hint falls back to the full check. That lets a dishonest collector add the cost of a hinted check,
  but the protocol needs no new rule or misbehavior.

## Other changes, each by itself

| Change | Before | After |
| --- | --- | --- |
| Subset sums of four vote keys: about 80 additions instead of 133, for 300 KB per committee | 82 | 53 |
| The same with evicted caches | 156 | 98 |
| Build that table in lanes, per committee | 9,190 | 2,060 |
| Prefetch the line tables, evicted caches (minima: 124, 118) | 160 | 138 |

## What failed

**Winograd's inner product in the base extensions.** It replaces 16 of a reduction's 45 multiplier operations with
additions and eight scalar products. The guess was 11% faster. It was 11 to 14% slower (151, 167; hinted: 58, 66).
The cause was not profiled. It has no advantage to trade, so it was not committed.

## Counted but not built

| Option | Estimate, of about 700 per validator and height under load |
| --- | --- |
| Hints for the square roots of the second and third hash | 50 |
| A joint line table for the generator and the group key | 25 |
| Skip the z coordinate of affine signatures in line values | 7 |
