# One adversary in the simulator

## Problem

Release 0.1 passed 100,000 seeds, yet one dishonest member could destroy its group key, veto every handoff, or slow it
without bound. The simulator could not see that: its dishonest members acted alone at random indices, committees had at
most 7 members, outages ended within 12 s, nothing bounded latency, and a member without a share excused a stall.

## Design

- A seed draws a *plan*: a placement, behaviors, a message ordering and a list of steps. Directed tests write the same
  steps by hand, so a regression is an explicit schedule.
- Behaviors are a pipeline. A few small ones, with a generic delivery fault, combine into most attacks.
- Shared keys are optional. Real processes run the same code as a coalition of one.
- P7 is checked for every correct receiver, not for `q` of them, because any `f` may still fail. The checker derives the
  share from the disks, rather than trusting file names.

## Does the search find the faults of 0.1?

The patch `git show 232d0ea:journal/coordinated-adversary.patch` applies the adversary to commit 6bab9c4. It has no shared keys
and one behavior per member. It reports P7 only after a permanent stall, if no sharing has a share or a decryption key on
`q` honest disks. Every `handoff` seed has the production deadlines.

| `--attack` | seeds | violations | seeds with them |
| --- | --- | --- | --- |
| `key` | 0 to 199 | 8 losses of the key, and 10 other permanent stalls | 2, 4, 23, 34, 58, 149, 170, 171 |
| `latency` | 0 to 999 | 2 heights above 2 s | 131, 406 |
| `handoff` | 0 to 399 | 6 forced carry-overs, and 1 run without a first height, which was not diagnosed | 42, 125, 166, 245, 306, 397 |

The first two came from the first attempt. The veto took three, and the last two used knowledge of the defect:

| conflicting registrations | epoch length | vetoes |
| --- | --- | --- |
| a random one for each peer | 64 | 0 in 200 seeds |
| one for the first collectors and one for the rest | 96 | 0 in 600 |
| the same from a seeded height, at twice the rate, in half of the seeds | 128 | 6 in 400 |

So random search is weak against attacks that need several exactly timed steps. It also missed the starvation of
downloads in 0.2, which a review found by reading, and which `tests/ceremony_attacks/` scripts.

## Cost of a seed

Curve arithmetic took nearly all the time: 0.45 core-s per `random` seed. A cache of verifications would save at most the
repeated checks, and not signing or verifiable encryption, so it was not built. Representing each point by its logarithm
gives about 0.05 core-s, and keeps every proof and interpolation. A Cargo feature could leak that into a release through
feature unification, so `build-model` edits a copy of the workspace instead.

`check-mutations` compiles all 23 mutations into one such binary. It took 3 min 20 s, and 7 core-min, on a busy machine.

## What the search found in 0.2

| rate | symptom | cause | fix |
| --- | --- | --- | --- |
| 2 in 5,000 seeds | P5: a node served height 1 after 8 had been served. | It had missed the genesis, so it could not verify certificates. Recovery waited for a longer log only if `f + 1` replies reported one, but `q` replies guarantee only one that knows. | A reply counts once its log has been reached. |
| 2 in 45,000 | A permanent stall with `q` correct members connected. | Dishonest collectors had spread several bitmaps. Members that had missed the backups' tickets never signed the backups' variants, and a ticket was sent once. | Every attempt repeats the ticket. |

Each has a directed test that fails without its fix. Four other failures were errors of the checker:

- An acknowledgement left after its ceremony had ended and its record had been compacted away.
- So did a vote in a log that its node had durably skipped.
- P4 counted the faulty members of a height's own committee, although the next one takes over its copies.
- The stall timeout of 600 s was shorter than a genesis with windows of 120 s.

One failure narrowed a rule instead. A restarted node acknowledged a dealer's second dealing just after a CarryOver had
ended the ceremony, because it had forgotten the first. No sharing can contain either, so S9 now says "running ceremony".

Two tests of 0.1 changed with the design. With exactly `q` members running, one vote for a block that no other chain node
submits now costs 1.3 s instead of under 0.3 s (V1). An undecided Open at a carry-over is held to 2 s, instead of 0.3 s.

| commit | arithmetic | seeds | failures |
| --- | --- | --- | --- |
| e9476a0 | model | 0 to 39,999 | 1: the skipped log above |
| d168c70 | real | 0 to 499 | 0 |
| 54f9a62 | model | 100,000 to 139,999 | 0 |
| f6a2af9 | model | 200,000 to 219,999 | 1: the late second acknowledgement above |

At 54f9a62, 135 of 3,882,875 timed publications took between 2 and 10 s, all in seeds with forks.

## Three regions

400 validators at commit e9476a0, 100 heights, one seed, no processor time.

| scenario | p50 / p99 / maximum, ms | messages per height | heights with several bitmaps |
| --- | --- | --- | --- |
| `no-faults` | 174 / 213 / 252 | 26238 | 0% |
| `crashes` | 385 / 554 / 557 | 17849 | 0% |
| `crashes-and-loss` | 481 / 721 / 801 | 18434 | 0% |
| `collector-crashes` | 426 / 1423 / 1640 | 21370 | 0% |
| `equivocation` | 526 / 754 / 757 | 26288 | 93% |
| `collector-equivocation` | 543 / 1241 / 1287 | 29707 | 91% |
| `crashes-and-forks` | 440 / 728 / 779 | 20834 | 0% |

The first equivocator caused variants at 1% of the heights, and a p99 of only 420 ms. It sent its first quorum as soon as
it had exactly `q` votes, which allow one bitmap, and it still combined certificates over its instant links. It now waits
for one more vote, and sends nothing else. The first fork scenario equalled `crashes`, because without jitter every
validator saw the same block first.
