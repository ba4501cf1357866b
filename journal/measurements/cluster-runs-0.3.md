# Full-size runs on the way to 0.3

These are development runs, not release runs: single, on changing builds, with up to five deployments on one farm at once.
The slowest host of a run lost up to 39% of its processor time to other guests. Latency is p50 / p99 in ms, and `!` marks
a violation of P6. Builds of experiments are not in the history.

| Scenario | Build and result | 0.2.0 |
| --- | --- | --- |
| `ordinary-network` | 79b424d 475 / 2,684 !, with a handoff of 92 s and 6.6 core-s; 1bdaef4, as the only deployment, 450 / 764, with 70 s and 4.9 core-s | 601 / 19,562 ! |
| `steady-loss` | 0925676 438 / 593; 4e5d26b 414 / 527 | 544 / 761 |
| `paused-with-loss`, `false-accusers` | 401a4ba | |
| `no-faults` | 401a4ba 242 / 457; e605871 290 / 534 | 269 / 505 |
| `dishonest` | 0925676 648 / 1,890; e607917 611 / 1,980; 6c62929 670 / 2,638 !; 1b77842 609 / 2,420 !; with the brake of 54f04ac 670 / 1,548 and 640 / 1,027; 1bdaef4 590 / 1,968 ! | 612 / 1,448; 623 / 1,306 |
| `dishonest-collectors` | e605871 833 / 4,123 ! without a handoff, and 788 / 2,804 !; 1bdaef4 on the same hosts 626 / 1,880 and 619 / 1,361 | 662 / 1,721 |
| `forks`, never with a handoff | 0925676 818 / 2,135 !; 401a4ba 983 / 2,695 !; e607917 763 / 3,245 !; 6c62929 664 / 1,537; e605871 631 / 1,285 | 653 / 1,434; 579 / 1,311 |
| `collectors-paused`, `backlog`, `one-site-burst`, `private-siblings` | e607917 | |
| `late-locks`; `outages`; `one-site` | bfcf705; 1b77842; 4e5d26b | |
| The scheduled upgrade on one machine | 1bdaef4 | 10.4–12.3 s at its release |
| `handoff-crash-points` | It carried over at 401a4ba, 4e5d26b and e607917. | |
| `absence-and-disk-loss` | bfcf705 !, with 1 of 3 handoffs; e605871 255 / 3,380 !, with none. Not repeated at 1bdaef4. | 116 / 349 at its release, with 1 of 3 |

The batch of 4e5d26b was started late by mistake, so its figures are doubtful. Its `dishonest` gave 1,138 / 7,845.

## Findings

**A throttled host counted as absent, which made everyone slower.** In `dishonest-collectors` every member acknowledges,
yet each validator downloaded 25 MB instead of 10, and the hosts were 98% busy. The quorum of acknowledgements arrived
quickly, so K8's window did not grow, and dealers encrypted to the late receivers. Since 1bdaef4 a window grows at least
threefold while arrivals continue: 9.8 and 13.4 MB. `dishonest` still took 14.3 MB, and its best run had 9.6.

**Longer timers showed no gain.** Three concurrent runs of `dishonest` had p99 1,686 with a `vote_timeout` of 1.3 s, 1,235 with
a `retry_delay` of 1,150 ms, and 1,027 with the defaults. Both changes together had given 1,007. The hosts matter more, so the defaults stay.

**Rule C10 slowed forks.** Without it, `forks` fell from p99 3,245 to 1,394, and `dishonest` did not change.

**A round costs more than in 0.2:** 10.7 against 8.3 core-ms on the same hosts. With exactly `q` correct members, the
slowest host decides the latency, so processor time is the first thing to reduce.

## Seeds

At about 1b77842, 2 of 100,000 seeds failed. Seed 14281 was a panic without an anchor, fixed in 9c2222a. Seed 48712 led to the
assumption on anchors in `docs/security.md`. At 1bdaef4, three others failed:

- **Seed 33802 halts.** A member is isolated for two epochs. Two of the three members that it knows retire, and the third is
  dishonest. The correct members are now its guests, and it accepts a guest's certificates only during recovery.
  Fixed by rule B8.
- **Seed 40682 never ends.** A restarted node, whose log is behind a final sharing, generates a fresh key, erases it as
  obsolete, and repeats. Fixed: it generates one key per position.
- **Seed 48797 leaves one node in recovery,** while the chain continues. It has no anchor, and only one other genesis
  member still runs. Fixed by the [genesis seal](../design/genesis-seal.md).

With both fixes, at aac2016, seed 48797 is the only failure among the first 100,008.

At 579f62a, whose default seeds include the overload attack, 9 of the first 100,008 fail. Seed 48797 passes, but its
schedule has changed, so the directed tests of the genesis seal are the evidence for that fix.

- **Eight overload seeds** do not drain within 120 s at 75% load: 22711, 32775, 34628, 48109, 57680, 73082, 89453 and 93805.
  All have limited links and no datagrams, and all but 89453 still fail at 7e2f94f. None is traced to its cause.
- **Seed 88148** exceeds R4's byte bound by 2%. A member downloads two dealings and two completions 10 to 18 times each, apparently
  because a dishonest holder corrupts its responses and is asked again.

## After sources, deputies and optimistic views

Up to eight deployments ran at once. Figures are p50 / p99 / maximum, during the fault if there is one.

| Scenario | 579f62a | 0.2.0, alternating |
| --- | --- | --- |
| `steady-loss` | 394 / 470 / 506; 405 / 516 / 556; 409 / 503 / 520 | 530 / 769; 563 / 788; 538 / 730 |
| `paused-with-loss` | 432 / 566 / 636; 425 / 537 / 611; 423 / 548 / 593 | 567 / 855; 551 / 794; 565 / 805 |
| `no-faults` | 225 / 342 / 376; 235 / 357 / 397; 229 / 345 / 379 | 240 / 414; 239 / 466; 235 / 429 |
| `forks` | 534 / 872 / 1,003; 531 / 786 / 833; 531 / 797 / 855 | |
| `absence-and-disk-loss` | 105 / 447 / 541; 100 / 367 / 480; 123 / 425 / 929 | |
| `handoff-crash-points` | 72 / 237 / 262; 65 / 232 / 334; 64 / 212 / 244 | |
| `false-accusers` | 53 / 203 / 286; 57 / 259 / 291; the machines were released before the third run ended | |
| `ordinary-network`, at 7e2f94f, on two deployments | 425 / 575 / 644; 434 / 593 / 717; 428 / 605 / 818 | 611 / 34,988 !; 576 / 15,693 ! |

The single runs in `docs/performance.md` are of 579f62a too, with these exceptions. Those at MTU 1,500 and the upgrade are of 7e2f94f.
200 Mbit/s, 2% loss and the run without datagrams predate rule K10, and `jitter-400` and `one-core` are of about d99c9f5. One host of
`one-site` was still busy with other work during its first 40 rounds or so.

Earlier runs, on builds in between:

| Scenario | Result | Cause |
| --- | --- | --- |
| `no-faults`, with two other deployments | 213 / 297 / 310 | The later runs were slower. The hosts and the code both differed. |
| `ordinary-network` | 438 / 1,633 / 2,157 ! | Batched control passes halved the download rate, which then raced the deadline. Fixed in ba0eade. |
| The same at 100 Mbit/s | 444 / 629 / 721, with a peak of 172 MiB | No Open was decided, so no ceremony ran. |
| `paused-with-loss`; at MTU 1,500 | 423 / 700 / 759; 446 / 2,035 / 3,256 ! | The peaks were the starts of the handoff and of the following refresh. A lower initial rate did not restore P6. |
| `collectors-paused`, twice | One relay stopped at height 21 ! | All four of its upstreams were among the 133 paused. The scenario's relays now have ten. |
| `dishonest` | 612 / 1,707 at 8bdcc21; later 578 / 794 | Dealings are spread over more time. |
| The upgrade, on a busy machine | 6.3 s; 5.2 s with the first height alone | |

**At 100 Mbit/s the brake oscillates.** Seventeen validators plan more than their host's link carries. About every 12 s the rate
recovers, the queue fills, and a height takes 2 to 4 s before the brake reacts. An untried remedy is to stay below the rate that
last caused a queue, as B3 did before d59dc38.

**On one core, all members became proposers** of the genesis Open, and their announcements alone saturated the hosts. With
backoff and longer tiers, the Open took 142 s. Dealers then encrypted to late receivers, 73 for one of them, and the testbed's 300 s expired.

**The first three heights of an epoch took 200 ms longer,** apparently because joiners knew neither the leader nor the deputies. After
they were told both, one height took 60 ms longer.
