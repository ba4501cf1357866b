# Point hints, derived sub-shares and proofs in bundles

**Problem.** With 133 of 400 members absent, hosts missed handoffs for lack of processor time. Square roots took 8.5 of
a proof's 18.4 ms with IFMA, and 48 of 80 ms without. With all present, dealings were 15 MB per validator. And 134
dishonest members could activate an unverified encryption, which its receiver then decrypted.

## Result

One validator's arithmetic in `compare encryption`, in core-seconds: medians and ranges of three alternating runs. The
machine without IFMA was idle. The one with IFMA had a load of about 100 on 32 cores, so its figures are rough.

| | 0.2, IFMA | format 2, IFMA | 0.2, without | format 2, without |
| --- | --- | --- | --- | --- |
| All present | 0.31 (0.26–0.32) | 0.32 (0.31–0.44) | 1.95 (1.85–2.04) | 2.23 (1.95–2.24) |
| 1 absent | 0.98 (0.93–1.04) | 0.73 (0.69–0.89) | 5.6 (5.6–6.0) | 4.4 (3.9–4.4) |
| 133 absent, an endorser | 2.23 (2.20–2.38) | 1.67 (1.52–1.82) | 15.1 (14.7–17.2) | 6.9 (6.7–8.5) |
| 133 absent, the proposer | 4.25 (4.10–4.67) | 2.74 (2.45–3.04) | 29.1 (28.5–29.7) | 11.8 (11.2–12.0) |

With all present the change buys bytes and costs time: 0.2 sent every y coordinate, which is cheaper to check than a hint.

| Change, by itself | Effect at 400 |
| --- | --- |
| Hints in dealings | 9,648 bytes fewer, of 38,684 |
| Derived sub-shares | 8,512 bytes fewer. Encrypting takes 50 ms longer without IFMA, since the dealer derives the pads again. |
| Hints in encryptions | 30,432 bytes more, on 127,248; no square roots |
| Proofs of knowledge | 12,272 bytes more; 133 more points among about 3,000; 81 more bytes per bundle record |

So 400 dealings have 8.2 MB, and 267 dealings with 133 absent receivers have 50.9 MB, which misses the target of 50.

## The proof of knowledge

| Option | Download | Stored bundles | |
| --- | --- | --- | --- |
| One proof for `R` | 47.6 MB | 28 MB | Enough against the oracle, but it binds no ciphertext. |
| One proof for a Merkle root of the rows | 47.6 MB | 37 MB | Each record needs a path. |
| **One proof per receiver** | 50.9 MB | 30 MB | Equation 7 joins the existing multiplication. |

The first two were computed, not built. The verifier must check every receiver's proof. Otherwise a valid encryption
could have a record that its receiver refuses, which would break P7.

## The remaining costs

Fastest of several samples on the loaded machine, in ms, before the passes below.

| Step | IFMA | Without |
| --- | --- | --- |
| 134 proofs | 1,460 | 7,200 |
| Public sharing | 149 | 873 |
| 400 sub-shares, by 32 (by 3) | 86 (294) | 864 (801) |
| 400 dealings | 71 | 295 |
| 133 bundle digests | 56 | 57 |
| Own encryption | 35 | 273 |
| Registrations, own dealing and share | 34 | 287 |

About four fifths of a proof was the multi-scalar multiplication, in three parts of 1,024 points. One part needs fewer
additions, but its slots fill the cache. Passes over two windows reuse the slots. Medians for 3,072 points, in ms, in
three interleaved runs under load with IFMA and two without:

| | IFMA | Without |
| --- | --- | --- |
| Three parts | 15.0, 11.6, 12.6 | 47.0, 42.0 |
| One part | 16.1, 12.6, 13.6 | 44.0, 38.7 |
| Passes of four windows | 13.9, 10.5, 11.2 | 43.4, 36.6 |
| **Passes of two** | 11.2, 8.7, 9.5 | 41.8, 36.6 |
| Passes of one | 12.4, 8.8, 9.9 | 40.6, 35.8 |

The fastest samples with IFMA gained 6 to 22%, so an idle host gains less. Counted and not built: one multiplication for
16 dealers saves another 22% of the additions, but must wait for a batch and search it after a failure. Subset sums for
equation 6 with Horner's rule for equation 3 save about 10% with IFMA, and nothing without.

## What went wrong

- The first decoder added ten terms where the IFMA backend allows eight. Random inputs passed; `field::bounds` did not.
- The limit of 300 bytes per member for a completion would have refused valid ones, but only in larger committees. It is
  now computed from the format.
- Penalizing a dealing above the exact size blamed honest peers for a late genesis dealing. 500 seeds missed it, and a
  search with another attack found it.
- A cheating dealer's polynomial no longer follows from its secret alone. The first fault injection ignored that and made
  invalid encryptions, which weakened the attack until a test missed its refresh.
