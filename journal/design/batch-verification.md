# Batch verification and finding invalid signatures

**Problem.** History backfill verifies 30,000 signatures per second under one key, and a collector must name
up to 133 invalid partials among 400 in under 95 ms.

Timings are minima from a shared Zen 5 virtual machine, where identical runs differ by up to 1.7x. They
guided tuning only.

## Many signatures under one key

Decompression and hashing run in lanes. Both sides are summed with 128-bit weights, the cofactor of the
messages is cleared once on their sum, and one pairing check remains. That took 19.3 ms for 1,000 signatures,
a third of it in subgroup checks.

A subgroup check of the weighted sum is not enough: it misses a component of order 3 one time in three. But
the multiplication already produces one sum per bit position of the weights. A signature enters these 129
sums with coefficients -1, 0 or 1 that determine its weight. The curve has odd order, so for any point
outside the subgroup these three coefficients give three different components. With the other weights fixed,
at most one of its 2^128 weights therefore puts all 129 sums in the subgroup. Checking those sums replaces
1,000 checks by 129 with no further additions: **19.3 to 14.2 ms**. Batches of up to 129 signatures are checked
point by point. This argument is our own and has had no outside review.

The weights must not be split by the endomorphism here, since it acts as the identity on points of order 3.
Everywhere else a weight is `low + high * z^2` with 64-bit halves, which halves the final doublings.

Most of what remains is three square roots per signature (one to decompress, two to hash), about 2.8 µs each.

## Finding invalid partials

A check costs about 135 µs, so 400 individual checks take 54 ms. With a third of the signatures invalid,
each holds 0.92 bits of information, and pass-or-fail group tests cannot save much. With one invalid,
bisection needs about 20 checks. The search therefore bisects from left to right, gets the right half's sums
by subtraction, skips the check of a right half when the left one was clean, and checks a range individually
when it is short or when the preceding signatures were densely invalid. Only an individual check ever marks
a signature invalid.

One constant sets both the leaf size and the density (one in that many):

| Constant | 1 invalid | 10 | 40 | 133 |
| --- | --- | --- | --- | --- |
| 8 (chosen) | 12.5 ms | 32 ms | 67 ms | 72 ms |
| 16 | 14.3 ms | 45 ms | 66 ms | 74 ms |
| 25 | 14.9 ms | 61 ms | 59 ms | 57 ms |

The worst runs of the last two columns were 97 to 108 ms for every constant (118 ms in another series). Few
invalid partials are the likelier case, and their senders are quarantined afterwards. With none invalid the
search takes 5.3 ms, half of it the 400 individual subgroup checks that exact attribution needs.
