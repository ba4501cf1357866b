# Chained buckets

**Problem.** With 133 of 400 members absent, a member's arithmetic took 2 to 3.3 core-seconds, and slow hosts with 17 members missed the handoff's deadline.

All timings are processor time on a shared Zen 5 virtual machine with a load of 150 to 600 on 32 cores. The variants ran at the same time on one core, on each of three cores.
Absolute times drift by 50% between runs, so only the ratios within a row count.

## Profile

One member's calls, in ms, in two runs after the first change below. The acknowledgements' signatures were not measured.

| 168 proofs, by four | public sharing | 267 sub-shares | 267 dealings | own dealing and encryption | bundle digests | completion digests |
| --- | --- | --- | --- | --- | --- | --- |
| 1,538; 1,675 | 205; 164 | 55; 70 | 52; 71 | 56; 69 | 29; 28 | 23; 21 |

So only the proofs matter. A job has two of them while it yields, normally four, and up to ten. Before the changes, a proof's time was 37% product kernels, 13% gathering and
scattering, 13% building schedules, 7% scalars, 6% page faults and 3% SHA-256. It has no subgroup check, and nothing in it is constant per ceremony but 133 keys, which a batch already merges.

**Roofline.** A proof has 2,940 points. In a batch of four they need about 70,000 affine additions (82,000 before) of six products each, and the hints about 44,000 products. That is
58,000 products of eight lanes, or 2.6 ms at the 45 ns that the kernel took in a run of 5.5 ms per proof. The kernel has 256 IFMA instructions among about 400.

## Changes

1. **Chains instead of trees.** Buckets are sorted by length, and each lane sums one. Its sum stays in lane form, so an addition transposes two coordinates instead of eight, and
   needs no schedule. A whole batch is then one multiplication, with windows of 13 bits. Batches have five proofs, so that ten need two. Below 2,560 points the schedules remain: at 2,260 both were equal.
2. **Fewer pages.** Jobs are about two seconds apart, and the allocator releases memory after one. So a job probably faults all its pages in, which a benchmark's loop hides. With that emulated by
   `malloc_trim` ("cold"), the first change gained only 9%. A point and its image now share y, signs are applied once, and 2,048 chains are summed at a time.

| ms per proof, for batches of four | before | change 1 | both |
| --- | --- | --- | --- |
| warm | 10.85, 10.18, 11.59 | 9.14, 8.50, 9.66 | 8.89, 8.21, 9.37 |
| cold | 11.49, 12.31, 12.33 | 10.44, 11.04, 11.28 | 9.44, 10.01, 10.17 |
| page faults per cold batch | 2,145 | 2,611 | 1,667 |

| time with both, relative to before | warm | cold |
| --- | --- | --- |
| 133 receivers, one proof | 0.97–1.00 | 0.80–0.85 |
| two | 0.87–0.93 | 0.80–0.82 |
| four | 0.81–0.82 | 0.81–0.82 |
| ten | 0.76–0.80 | 0.77–0.79 |
| one receiver, five proofs | 0.96 | 0.77–0.78 |
| without IFMA: 133 receivers, one proof | 0.96–0.98 | 0.92–0.94 |
| without IFMA: four | 0.85–0.86 | 0.85–0.88 |
| without IFMA: one receiver, five proofs | 0.91 | 0.87–0.88 |

**Cost.** A dealer can repeat points, so that an addition has equal operands. Its batch then runs again with the schedules and their complete formulas, and so takes at most one
run of the chains longer than before. That case was tested, but not timed.

## No gain

| attempt | result |
| --- | --- |
| Prefetching eight vectors ahead instead of two | none measurable; kept |
| Tiles of 2,048 or 1,024 chains, for the L2 cache | 0.98 to 1.02; kept for their memory |
| [Interleaving two additions](chained-buckets-pipelined.patch), on top of change 1 | 0.97 to 1.01. The guess was 0.93, but the kernels are not bound by latency. |
| Batches of ten | about 3% faster than four, for twice the memory |
| Subset sums for equation 6, and Horner's rule for equation 3 | by count, 30 additions' worth per ciphertext instead of 24; not built |
| Digits with the six units of the Eisenstein integers | by count, 4%; not built |

**What remains.** The time is about twice the roofline. Beside the kernels and the gathering, no function has over 5%. A cold batch still takes about 15% longer than a warm one, which a
longer `dirty_decay_ms` might remove at the price of the memory peak. That was not tried, and the allocator was glibc's in all these runs.
