# Sealed segments, and readiness without the archive

## Problem

A joiner verified every past signature before it was ready: 11,500 heights/s per core, or 1.5 hours per year of history, by calculation. At 100 ms
rounds that outlasts an epoch within a year. Hashing runs at over a million heights per second, but a hash needs one set of bytes, and a height has
variants (another bitmap or view). A server must never change a certificate that it has served.

## What the group key signs

| option | why not, or why |
| --- | --- |
| A root over (round, block hash) | It is unique without agreement, but vouches for no signature. A joiner would store certificates that it has not verified. |
| Converge on the lowest variant | A dishonest collector can reveal one withheld variant per attempt, for as many attempts as the epoch has heights. |
| One cumulative root over the bytes, decided in the control log (the plan) | A root that covers all earlier epochs must be unique, or every fork makes members fetch other variants of old epochs. That needs consensus: a new log entry, whose positions K1 and S15 depend on, and which would contend with an Open or a CarryOver. So a late seal could delay finality. Old history could be sealed only in order, and one epoch that is lost everywhere would block all later seals. |
| A cumulative root without consensus, longest wins | A dishonest proposer can keep two forks alive by getting both extended each epoch. |
| **One seal per epoch, not unique** | A seal states a fact that stays true, so several do no harm: no lock, no journal record, no order. Contiguity comes from the anchor, which fixes each epoch's heights. |

The price is one pairing per epoch instead of one in all. An audit of 10 million heights took 16.2 core-s in 15,000 epochs and 10.9 in 232, so
15,000 seals cost about 5 core-s, with IFMA. Ten years of real epochs have 630 million heights, whose hashing takes 900.
Readiness needs no root at all.

None of the losing options was built. They lost by these arguments, and only the chosen one has a model (18,160 states, four rules with counterexamples).

Several seals could multiply costs, so: a server stores one seal per segment, and only that one's variants (one file per chunk, replaced). A review stores
nothing, because otherwise each dishonest proposer could leave files behind or overwrite those of the real seal. Proposals are admitted by rank, and
ranks wait `r²` turns. With linear waits, a review that takes hours would have started a hundred proposers.

## Where the bytes live

The plan was one file per epoch, with a migration. Instead the records stay where they are, with one sparse file per certificate size, and a seal and its
variants are small files beside them. So nothing is migrated, no disk space doubles, and the tested repair of single records (H1 to H6) is unchanged. A height has a
record in at most one file, so reads probe the files and no table can be lost. Pruning punches holes. An export has the immutable files.

Replacing a record by the sealed variant would have been simpler, and breaks `immutable` caches. A member that lived through an epoch keeps both
variants where they differ. A joiner has only the sealed ones, so they vanish with the turnover.

## What a seal costs a member

By calculation, for 216,000 heights and 1,000 members: a manifest of 6.8 KB, twice; reading and hashing 82 MB, twice; one signature and one pairing.
Each variant adds 12 KB, twice. Without the fingerprints it would add a chunk of 389 KB, and one variant per 1,000 heights would make the proposer upload
most of the epoch to everyone.

**At first not solved:** if over 5% of the heights differ, most parts differ, and the proposer uploads the epoch to `q` members. At its 2 MB/s that takes about 7 hours at
1,000 members. The seal is late, but still comes. [Reviewers now serve each other](../bugs/146-seal-with-many-variants.md).

## Readiness

"Ready with the last two epochs" alone loses data under the documented procedure: wipe a disk, wait for `/readyz`, wipe the next. Each would be ready in
seconds, while the archive takes hours. So a member without the archive is ready only after `q` others have claimed it, which is S12's condition. It is latched
per process, because a later loss elsewhere is that member's to wait for. With a third of the members down, a joiner therefore waits for the archive.

## Results

`docs/performance.md` has the table. On the idle EPYC, a relay's copy went from 3,300–3,600 to 581,000–628,000 heights/s per core. Hashing once bounds it at about
3 million. A copy hashes twice, for the chunk and for `digests-v1.bin`, which is 26% of its time; the rest is decoding, encoding again, and the kernel. A chunk hash over the
records' digests would save one of the two, and was not built. A validator is slower, since it also decrypts and runs control passes per chunk. At its
5 MB/s that is 6 to 8% of a core. Ten years of 100 ms rounds therefore take 54 hours from peers, and need an import.

`long/archive-turnover` replaced all 7 members, with 2 lying ones, 408 variants and three power losses, and lost no height. An earlier run failed in the checker:
a power loss hit a joiner before its first write, and its empty directory counted as unreadable.

## The copy's remaining distance

These runs used three cores of a busy Xeon with IFMA, with the data in memory. One binary varied by 15%, so each attempt was also judged by the share of
SHA-256 in a `perf` profile: its work is constant, so a gain raises its share. Rates are heights per core-second, in three alternating pairs.

| Share of the samples, % | A validator at 5.9 MB/s | An import | An import of epochs of 667 heights |
| --- | --- | --- | --- |
| SHA-256 | 20 | 34 | 24 |
| The seals' pairings | 0 | 1 | 22 |
| The kernel | 20 | 23 | 22 |
| Decrypting | 5 | | |
| Answering the benchmark's status requests | 5 | | |
| The rest: decoding, encoding, allocation, and a validator's control passes. No function exceeds 5 | 50 | 42 | 32 |

| Attempt | Before | After | Verdict |
| --- | --- | --- | --- |
| [One buffer for a chunk's records, and no read per missing height](sealed-segments-one-buffer.patch): an import | 610,000; 594,000; 634,000 | 686,000; 655,000; 765,000 | The unchanged audit rose more in these pairs. SHA-256's share went from 34.6 to 36.1%, so the gain is 4%. Rejected |
| The same: a validator | 303,000; 285,000; 275,000 | 281,000; 287,000; 272,000 | No gain |
| With that, [one pairing check for the seals that have arrived](sealed-segments-batched-seals.patch): an import of 3,000 epochs of 667 heights | 413,000; 424,000; 437,000 | 480,000; 440,000; 432,000 | Pairings fell only from 23 to 18%, probably because few seals wait at once. Larger batches would make good sources wait for a slow one. Rejected |

**A validator's figure includes its idle work.** It reached 290,000 at 12,000 heights/s, and 373,000 at 35,000. Those two points give 1.4% of a core that does not depend on the copy,
and 437,000 for the copy itself. So at 5 MB/s, the target would need a copy that is cheaper than an import, which decrypts nothing.

**Short epochs** cost one pairing and one durable file each. With 667 heights the pairing alone takes a quarter of the target's time. At the default 43,200, it takes 0.4%.

## A higher rate from peers

Ten years of 100 ms rounds need 13.4 MB/s, or 107 Mbit/s, to end within 20 hours. No rule achieves that on the required link of 100 Mbit/s. The question was whether
a faster link could be used, with the congestion controller protecting a slower one. [The attempt](sealed-segments-higher-rate.patch) triples every paced rate.
`pelagic-bench joining --epochs 60 --round-interval-ms 10` ran once per row, with `tc tbf` on loopback and a `ping` every 20 ms, which crosses that queue twice.

| Link | Rate | Heights/s | Ping, p50 / p99 / maximum in ms |
| --- | --- | --- | --- |
| 100 Mbit/s | as planned | 12,000 | 0.02 / 16 / 41 |
| 100 Mbit/s | tripled | 33,600 | 6.8 / 79 / 101 |
| unlimited | tripled | 35,300 | 0.02 / 0.04 / 0.07 |

A fast link has the capacity. But on the required one, the controller left 95% of the rate, with five times the queue, and a joiner votes while it copies.
The chain was paused, so finality itself was not timed. Rejected. A limit derived from the fastest chunk's delivery would use only capacity that a link has shown, but a token
bucket's burst looks the same. It was not built. `history_sources` and an import already use a fast link, where the operator knows of one.

## What grows per epoch

The list of erased secrets grew by 64 bytes or more per epoch, and each erasure rewrote it twice. Dropping old digests would let an old backup revive its shares. A plain
watermark was first rejected, since a corrupt one could erase a needed share. Now the watermark is a digest too, of its owner and log, so damage can only remove it. It stays 256 logs
below every stored secret, and rises only while a floor is stored. Past logs and committees are kept too, since `/v1/epochs` serves them.
Only their directory is bounded: moving old files would have needed a lock and links, so new ones go to subdirectories instead.

## Mistakes

- The first joiner on a real old chain was not ready after three minutes. A retry ranked behind every first attempt, except in one request of four, and
  only sponsored requests were counted. A backfill has no sponsor and always has new items, so the first chunks that failed were never requested again.
  1,200 seeds had passed, because their histories fit into one window.
- After a transient read error, the store had the records while the ledger lacked them. The copy found every chunk present, stored the seal and started again.
- A proposer could replace its manifest 256 times a second, and each time start a storage job. Both were found by reading.
- Each control pass built the set of unsealed segments. On a devnet with 25 epochs per second, 2,800 of them took a quarter of the processor time.
