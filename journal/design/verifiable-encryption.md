# The cost of verifiable encryption

**Problem.** By never acknowledging, 133 members make every validator verify 267 encryptions to 133 receivers in
each epoch. With oversized chunks they also make a returning member search for 2,000 logarithms of up to 35
bits. The targets were 3.5 core-s per validator and 60 s for the search. **The first is missed**; the figures
are in `docs/performance.md`.

Timings here are from a shared Zen 5 virtual machine at load averages of 20 to 120 on 32 cores. Runs on
different cores differed by 2x, and minima gave wrong rankings. Pinning all variants to *one* core at the same
time exposes them to the same interference, and worked much better. The only quiet machine had no IFMA.

## Verification

**Roofline.** One encryption has 2,538 compressed points. Their square roots take 31 million IFMA instructions,
and the 96,000 affine additions of the multi-scalar multiplication 18 million. At the 48 ns per 256 of
`batch-lane-field.md` that is 9.1 ms, or 2.4 s for 267, beside 0.5 s of other work. The fastest single
verification seen took 12.1 ms. About two thirds of the time is now in the product kernels.

Time relative to the previous row, as the median of 15 runs on shared cores:

| Change | Ratio | Kept |
| --- | --- | --- |
| Defer the reductions in sums of scalars (`UnreducedSum`) | 0.98 | yes |
| Prefetch the operands of affine additions two vectors ahead | 0.88 | yes |
| One schedule of 3,072 points instead of three of 1,024 (commit 3de03e4) | 1.03 | no |
| Empty `asm!` barriers that keep a lane product in row order | 0.94 | yes |
| The same barriers in the squaring | 1.02 | no |

The larger schedule was a wrong guess: it saves a tenth of the additions by count, but its slots are far beyond
the L2 cache. The barriers came from the disassembly. The source interleaves rows, but LLVM had reordered the
product into columns, each one dependency chain, so a product cost 2.4 squarings instead of 1.3.

Rejected by operation count, and not built:

- **Sending y coordinates** removes the square roots, but the download grows from 44 to 76 MB against a budget of
  50. The spare 6 MB would cover a fifth of the points, for about 7% of the time.
- **Half-size hints.** With y = a / b for 191-bit integers, b alone reduces the root to an integer square root.
  That needs 60 MB, and is the next thing to try if the download budget can grow.
- **Separate sums for equations 3 and 6.** The challenge bits make the factors of 6 half as long, but 3 then
  costs 16 doublings per point, which is more than the saving.

With one receiver, the 256 points of the 128 repetitions dominate, and verification stays near 1.6 ms.

## Proving and decryption

`batch-lane-field.md` had kept secrets out of the lanes, for a gain of 15 ms. Here a dealer needs 2,128 secret
products and a receiver 4,272, so they now run in lanes. Multiples of the generator come from one static table
of 6-bit windows, read with lane permutations, instead of a table built in each call.

| ms, first version (b491dd3) and now | n = 4 | n = 31 | n = 400 |
| --- | --- | --- | --- |
| encrypt to `f` receivers | 4.6, 1.9 | 12, 4.4 | 91, 32 |
| decrypt the oversized chunks of `f` dealers | 42, 3.0 | 489, 28 | 13,490, 639 |

These are minima of separate runs, and the second row's changes were not timed one by one.

The constant-time scan compares 32 bits of the Montgomery form of x, not 64 canonical bits. They differ between
all 65,536 entries, as a test shows, and a multiplication confirms each match.

## The search

The first version used projective additions and a sorted table. The present one differs in three ways:

- It computes `center ± offset` in affine lanes. Both share a denominator, and only x is needed.
- Offsets and table entries are odd multiples of one half. An addition's operands can then never be equal or
  opposite, so there is no slow path for a dealer to aim its chunks at.
- The hash table is prefetched, and has `sqrt(points · Z / 8)` entries, at most 2^20 in 16 MiB. The plan was 2^22
  in 64 MiB, which is two thirds of a validator's peak memory target.

One chunk can reach `Z − 1`, but 15 of one receiver reach only about `Z / 10` within a few attempts, since 128
random subset sums must stay in range. `encrypt_oversized_chunks` and the benchmark use that magnitude. If every
chunk could reach the proven bound, there would be about ten times as many giant steps.

## The capability token

Safe code could execute AVX-512 by naming `Rns` or `IfmaLanes`. A token inside each value is impossible, because
`Field::ZERO` is a constant. A marker type per call site would compile the pairing once per site. So both types
are private, and a function that takes an `IfmaToken` returns them as `PhantomData<impl Backend>`. The price is
that each dispatch site lists its variables and their types. Against 0.1 on three shared cores, the medians of
verification and signing differ by at most 1.1%; combining is 7 to 11% faster, with the changes above.
