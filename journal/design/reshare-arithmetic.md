# The arithmetic of a reshare

**Problem.** With 400 validators on one machine, a handoff was CPU-bound at its 20 s target. In
`compare ceremony-steps`, deriving the public sharing took 47% of a validator's time and checking sub-shares 33%.

Timings are medians (minima) of 12 interleaved samples on a loaded Zen 5 virtual machine. Rows come from
different runs and guided tuning only.

| Change | Operation | Before | After |
| --- | --- | --- | --- |
| Fused product kernels in the curve formulas, and fewer selections | Horner's rule, 8 polynomials | 3.00 (2.39) ms | 2.75 (2.29) ms |
| | 400 public shares | 57 (47) ms | 54 (46) ms |
| Jacobian coordinates | Horner's rule, 8 polynomials | 3.84 (2.67) ms | 3.37 (2.26) ms |
| | 267 subgroup checks | 4.40 (2.94) ms | 3.80 (2.64) ms |
| Two half polynomials | 400 public shares | 85 (70) ms | 73 (63) ms |

The guess for the fused kernels was 30%, from the same change in the square root. A fixed-base table for
batches of generator multiples removes all their doublings; it was not timed by itself.

Jacobian additions are expensive unless one operand is affine. Treating (X, Y) as an affine point of an isomorphic
curve makes every addition of a small multiple a mixed one. A dealer can force an exceptional case. The vector
then runs again with the complete formulas, at most about twice the cost.

## Column sums

All 267 columns have the same scalars, so a better schedule is worth about 4 ms of search. Two points whose digits
agree in several windows are added once.

- For random scalars that leaves 9,730 of 10,497 additions. The guess was 9,100. It needs narrower windows: with
  the unchanged width, 10,144 remain. A second level of sharing would save under 1% more.
- Dealers 0 to 266 have the coefficients ±C(267, i), which are equal in pairs and about 190 bits long. Recoding
  negative scalars by magnitude lets the search find that, and by estimate halves the additions. A healthy ceremony
  selects these dealers.
- With up to eight gaps the pairs are lost, but multiplying by the gaps' evaluation points keeps the coefficients
  short integers. The estimate is 20% for one gap; it was not timed.

## Simulated or counted, and not built

| Option | Result |
| --- | --- |
| Bos-Coster chains in parallel rounds, one column per lane | 9,470 additions at best, but 139 inversions and a long tail: the cost of 15,600 |
| Pippenger with one column per lane | 6 MB of slots per validator |
| Horner's rule in batched affine coordinates | as costly as Jacobian, after its inversions |
| Sub-share checks with 64-bit random weights | about 45% faster, but an error bound of 2^-64 instead of 2^-128 |
