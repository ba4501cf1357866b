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

**Not solved:** if over 5% of the heights differ, most parts differ, and the proposer uploads the epoch to `q` members. At its 2 MB/s that takes about 7 hours at
1,000 members. The seal is late, but still comes. Letting reviewers serve each other would fix it, and needs them to store unsealed variants.

## Readiness

"Ready with the last two epochs" alone loses data under the documented procedure: wipe a disk, wait for `/readyz`, wipe the next. Each would be ready in
seconds, while the archive takes hours. So a member without the archive is ready only after `q` others have claimed it, which is S12's condition. It is latched
per process, because a later loss elsewhere is that member's to wait for. With a third of the members down, a joiner therefore waits for the archive.

## Results

`docs/performance.md` has the table. On the idle EPYC, a relay's copy went from 3,300–3,600 to 581,000–628,000 heights/s per core. Hashing once bounds it at about
3 million. A copy hashes twice, for the chunk and for `digests-v1.bin`, which is 26% of its time; the rest is decoding, encoding again, and the kernel. A chunk hash over the
records' digests would save one of the two, and was not built. A validator reaches 232,000, since it also decrypts and runs a control pass per chunk. At its
5 MB/s that is 8% of a core, so it was left. That limit was left too: a validator may have only 100 Mbit/s. Ten years of 100 ms rounds therefore take 54 hours from peers, and need an import.

`long/archive-turnover` replaced all 7 members, with 2 lying ones, 408 variants and three power losses, and lost no height. An earlier run failed in the checker:
a power loss hit a joiner before its first write, and its empty directory counted as unreadable.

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
