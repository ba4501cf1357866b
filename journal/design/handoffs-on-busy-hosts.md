# Finishing handoffs on busy hosts

## Problem

At 8bdcc21, with 17 validators per host of four cores, `absence-and-disk-loss` completed none of its three handoffs,
`handoff-crash-points` carried over, and `regions/dishonest` had its worst heights while all members dealt. In those
scenarios the lead starts at 40 s, and the CarryOver is valid at 77.5 s. All times below count from round 0.

Validators now log their steps. Those logs, the hosts' counters and `perf` gave this picture with 133 members absent:

- The Open took until 44 to 46 s, mostly in the wait for registrations. The hosts were then saturated to the end.
- One host spent 46% of its time in the arithmetic threads, 14% in the network's tunnel, 14% in the protocol threads, 8% on
  background sockets and 2% on looking up the names of stopped peers. About 10% more was stolen by the hypervisor.
- A proof took 7.2 to 10.8 ms on two hosts, and 16.6 ms on a third. With exactly `q` members the slowest host decides. It was
  ready 8 to 12 s after the median.

## Roofline

A validator has 4/17 of a core, or 8.8 core-s in the lead. Certification, the testbed and stolen time take about 40% of
that, which leaves 5.3. The handoff needs 134 proofs, 0.9 core-s of other arithmetic, and about 1.7 core-s to move 47 MB each
way, the tunnel included. That is about 3.7 core-s on a fast host and 6 on the slowest. So the mean fits, but only
if no time is spent waiting, and the slowest host does less than the others.

## Changes

Each figure is one run. Only the late receivers were switched within one build; the other rows include earlier rows and
concurrent changes to certification. The hosts' speed varies from minute to minute, so small gains cannot be separated.

| change | before | after |
| --- | --- | --- |
| One pairing and one Schnorr check per batch of completions | `regions/forks`: 3.67 core-s, sealed at 77.4 s | 3.42 core-s, 73.9 s |
| Registration starts `2 W` before the lead | Open at 44.3 s; 47.7 s with crashing members | 40.6 s; 42.9 s |
| With few absent receivers, a dealing is announced over 8 s | `regions/dishonest`: p99 1,296 and 2,089 ms; 11.2 and 12.6 MB, since dealers encrypted to braked receivers | 908 ms; 8.5 MB; no encryption |
| A short lead downloads at 2.4 MB/s, not 3.4 to 5 | 133 absent: maximum 2,465 ms, and nearly all members braked | 494 and 639 ms, and none did before the restarts |
| The last 44 acknowledgers of a dealing skip its proof | median member ready at 64.6 s, the last at 73.6 s | 64.9 and 71.0 s |
| One lookup per host name, not per peer and lane | 10% of a host on which 18 validators restart | under 1% |
| A peer that timed out is avoided as a source | simulator, 30 seeds: catch-up past `f` silent peers took up to 5.5 s | up to 1.8 s |
| A proposer waits `2 D` more to repeat a draft that it is considering. Measured with other changes to the tiers, registration from `4 W`, and dealings over 6.6 s | crashing members: 471 checks of further drafts, and a CarryOver | none; sealed at 70.8 s |
| A returning member opens no second mesh, backs off from rejected handshakes, announces its share at once, and backfills later | first certificate after 16.2 s | 12.5 and 13.1 s |

Not measured alone: no announcements to absent receivers, and merging the receivers' keys across a batch of proofs, which
removes 3% of the points and halves the scalars of 9%.

The late receivers need no message: a dealer waits for every acknowledgement anyway, and a host that is half as fast sends half
of its own late. R3's argument never depended on which `q - f - 1` members skip a proof, only on their agreeing.

## Failures and wrong guesses

- **Larger multi-scalar multiplications.** 32,768 points need 19% fewer additions than 4,096. On three hosts they took as long
  or up to 40% longer, probably for cache misses. A longer prefetch distance changed nothing.
- **Batches of proofs save additions.** The multiplication is cut at 4,096 points, so they hardly do. A lone proof probably
  pays for fresh pages. Batches now have four.
- **An earlier Open suffices.** With the first three changes, the handoff still carried over, with 255 of 267 endorsements.
- **Tier 1 proposes after 700 ms if no draft is known.** One run waited 5 s for a proposer. But its slowest member was not
  ready before then, so it would have gained nothing. Removed.
- **Rewriting the rotation of exempt members is harmless.** The rewrite turned it the other way than 0.2. Endorsements from before
  and after an upgrade could then have formed a quorum without a correct verifier. A review found it; 58706f5 fixed it.
- **Early registration only moves a wait.** It also let K1's delay of an Open that omits members expire before the lead. A
  review found that too.
- **A later backfill affects nobody else.** Returning leavers then saw incomplete histories in their recovery polls, and did not
  ask again for 40 s. Six missed their retirement. A leaver now polls every 15 s.

## Not built

| option | why not |
| --- | --- |
| Fast members verify extra proofs, and tell the slow ones | About 4 s by estimate, for more work and another message between all. |
| Members that skip a proof download only its ciphertexts | 17% fewer bytes, or about 0.3 core-s, for a second form of every completion. |
| They download nothing | A record would have one correct copy instead of 94. |
| Only `q` members deal at first | About 0.17 core-s with all present, but one silent dealer costs everyone a window. |
| The proposer supplies the public sharing | Checking it costs half as much as deriving it, and starts later. |

## Every run

Latency is p50 / p99 / maximum in ms; `!` marks a failed P6. The cost is the first handoff's, per validator. *Short* is
`absence-and-disk-loss` with one epoch of absence. Most of these builds are not in the history.

| scenario | build | latency | sealed at, s | core-s; MB | first certificate; backlog drained, s after the return |
| --- | --- | --- | --- | --- | --- |
| `absence-and-disk-loss` | 8bdcc21 | 201 / 4,784 / 6,196 ! | none of 3 | | 13.6; 21.3 |
| | 089c3b4 | 107 / 883 / 2,760 ! | 74.7, 153.7, 232.3 | 3.12; 46.7 | 16.2; 17.9 |
| | a45eeb8* | 132 / 2,153 / 4,651 ! | none of 3 | | 15.7; 20.0 |
| | e210547; six leavers did not retire | 91 / 346 / 443 | 73.8, 152.3, 232.9 | 3.37; 47.0 | 12.5; 14.2 |
| | **29a3acc** | 84 / 339 / 415 | 71.9, 152.0, 231.2 | 3.29; 47.0 | 13.1; 14.4 |
| short | 57e23a0 | 192 / 4,408 / 4,632 ! | none | | 15.6; 19.5 |
| | 089c3b4 | 115 / 524 / 639 | 74.2 | 3.36; 46.9 | |
| | the same without late receivers | 110 / 469 / 494 | 74.6 | 3.35; 46.7 | |
| `handoff-crash-points` | 8bdcc21 | 85 / 359 / 537 | none | | |
| | dc192fc | 85 / 434 / 524 | none | | |
| | 57e23a0 | 88 / 310 / 399 | 70.5 | 2.32; 16.3 | |
| | 089c3b4 | 83 / 315 / 415 | 74.8 | 2.66; 16.7 | |
| | 55f6b31* | 77 / 330 / 421 | none | | |
| | **31cae87** | 72 / 195 / 268 | 70.8 | 2.18; 17.5 | |
| `false-accusers` | **31cae87** | 57 / 287 / 315 | 53.4 | 1.07; 14.5 | |
| `regions/forks` | 8bdcc21 | 672 / 1,568 / 1,661 | 77.4 | 3.67; 47.6 | |
| | dc192fc | 624 / 1,289 / 1,615 | 73.9 | 3.42; 47.2 | |
| `regions/dishonest` | 8bdcc21 | 623 / 1,296 / 1,513 | 61.2 | 1.36; 11.2 | |
| | dc192fc | 604 / 2,089 / 2,179 ! | 62.7 | 1.44; 12.6 | |
| | 57e23a0 | 630 / 908 / 1,000 | 57.2 | 0.82; 8.5 | |
| `regions/no-faults` | 8bdcc21 | 247 / 477 / 501 | after 10.4 s | 0.87; 8.7 | |
| `dishonest-handoff` | 29a3acc | 103 / 6,041 / 6,541 ! | 74.2 | | |

\* Batched control passes held downloads below their planned rate; ba0eade fixed that.

Three of the `handoff-crash-points` runs (dc192fc, 57e23a0, 089c3b4) waited 5 s instead of 60 for convergence. Two more runs were
aborted to free the hosts. In `dishonest-handoff` the genesis took 63 s, apparently because both of its windows grew fully, and
the chain started 29 s before its end. All late heights belong to that backlog.

## Limits

- **0.6 and 2.8 core-s were not reached.** With 133 absent, user-space arithmetic alone took 2.5 core-s on one host.
- The return leaves under 1 s of its 15 s. Each of eight hosts starts 23 validators at once, and is saturated for 7 to 10 s.
- While finality was stalled with an Open due, all tiers passed, and 9,562 further checks of Opens followed, 36 per member.
  Later proposers repeat only an Activate.
