# One scheduler for background traffic

## Problem

Version 0.2 had eight mechanisms against overload, and none measured the link. With a 1,500-byte MTU, a handoff raised p99
to 16 s. A member 3,000 heights behind at 1 Mbit/s downloaded 13.8 copies of them in the simulator.

## Prototypes

Single runs of `ordinary-network`: 400 members, three regions, 0.2% loss, 133 paused. All prototypes used datagrams.

| design | p50 / p99, ms | handoff |
| --- | --- | --- |
| 0.2 | 601 / 15,848 | 88 s |
| a fixed 0.7 MB/s; all-to-all messages over 5 s | 453 / 675 | 88 s |
| up to 4 MB/s, adapting to 30 ms of queueing | 463 / 9,551 | 69 s |
| the same, adapting to 10 ms | 442 / 1,556 | 66 s |
| the same, with 8 requests in flight instead of 128 | 477 / 1,366 | 85 s |
| that, at most 0.7 MB/s, at 100 Mbit/s per host | 706 / 13,082 | carried over |

Probing for capacity is what hurts. So the deadline sets the rate, and the delay only lowers it (B1 to B7).

## Tuning in the simulator

Cells give each seed's maximum latency in seconds, and how many seeds handed off. `f` members are down. The first two inputs
have one link per member. In the others, 61 members share six hosts in three regions; 7 Mbit/s cannot carry the handoff.
Certification changed between rows, so only the last three rows compare one change by itself.

| design | 31 at 2 Mbit/s | 13 at 0.9 Mbit/s | 61 at 10 Mbit/s | 61 at 7 Mbit/s |
| --- | --- | --- | --- | --- |
| the old mechanisms | 8.2 | | | |
| plan, and a brake at 25 ms | 1.8, 2.7, 2.9; 3 | 1.6, 2.0, 2.9; 3 | | |
| lowest plan 16 kB/s, not 64; rejected | 1.5, 2.1, 2.1; 3 | 1.1, 1.8, 2.9; 3 | | |
| broadcasts over `W / 2` in small committees too | 0.6, 0.6, 0.7; 3 | 1.1, 1.2, 1.6; 3 | 1.6; 1 | 2.3, 2.6, 2.6; 0 |
| slow approach to a congested rate; 100 ms when late | 0.5, 0.6, 0.6; 1 | 0.6, 0.7, 1.0; 0 | 0.6; 1 | 2.8, 3.0, 3.2; 0 |
| 50 ms when late; higher minimum rates | 0.6, 0.6, 0.6; 3 | 0.7, 0.9, 1.2; 3 | | 0.9, 1.1, 1.2; 0 |
| 0.8 of the lead, and 12.5 ms; rejected | 0.5, 0.7, 0.8; 2 | 0.6, 0.7, 1.2; 3 | 0.6, 0.6, 0.7; 3 | 1.3, 2.3, 3.2; 0 |
| 12.5 ms only while finality lags; 50 ms when late | 0.6 to 1.5; 5 of 5 | | | 0.8 to 6.4; 0 |
| the same, 37 ms when late | 0.5 to 0.8; 7 of 8 | | | 0.8 to 6.1; 0 |
| **the same, no higher target when late** | 0.5 to 0.7; 2 of 5 | | | 0.7 to 1.1; 0 |

The last rows are a real trade-off. A longer queue near the deadline saves handoffs on links that certification nearly fills,
but sometimes starts a storm of retries. Finality wins. Commit d0c12c9 has the losing design.

## Real machines

Single runs at 400 members, with other changes included, and before the final brake.

| scenario | 0.2 | with the scheduler |
| --- | --- | --- |
| `paused-with-loss`, 401a4ba | 549 to 567 / 813 to 860 | 433 / 673; handoff in 29 s |
| `ordinary-network`, 79b424d | 601 / 19,562 | 475 / 2,684; handoff in 92 s |

The second run missed P6. Its hosts were 3 to 15% idle at 0.85 MB/s, yet a sampled median queueing delay was 10 ms, and few
members braked. With exactly `q` members the slowest host sets the latency, and the others' signal does not show it. That is
why the target drops while finality lags. Less processor time per byte is the real remedy.

## Wrong guesses

- **One account per sponsor is fair.** In a unit test, retries of five sponsors' unserved items stretched 20 s of a sixth's
  downloads to 120 s. Retries now have their own accounts, and one turn in four.
- **One source at a time always suffices.** It gives 1.0 copies of the history in 7.4 s. But in `absence-and-disk-loss`,
  returning members needed up to 28 s for their shares. The logs suggest why: each fetches five objects in sequence, and two
  thirds of its peers are gone or lack them. Objects are hedged again, unless the link is congested.
- **A nearer deadline should raise the rate.** It multiplied a braked rate too, on a link that had no more capacity.
- **Charging 1.5 kB more per delivery** for acknowledgements and headers changed nothing measurable.
- **Shuffled recipients are harmless.** An older inventory could overtake a newer one.

## Not built

Planning by the Open's absent members would slow a handoff with all present, which takes 11 of its 33 s. But members can fail
after the Open, and the worst case already needs 29 s.
