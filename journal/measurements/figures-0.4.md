# The figures of 0.4.0 on 24 hosts

Latency is p50 / p99 / maximum in ms. **Bold** figures missed their target.

## On 24 hosts of 8 cores

These are shared virtual machines with AVX-512 IFMA, most of them the 24 least busy of 27. In each run of the table, the slowest lost 10 to 40% of its time to other guests, and in the longer runs some lost over 50% for a minute.
With a third down, every step waits for that host. A bare protocol of three steps and two syncs, without cryptography, took 354–366 / 382–417 on them, in four runs of 10 s.

| Scenario | Each run's latency | 0.3.0, alternating | Target |
| --- | --- | --- | --- |
| `all-present`: 400 at 500 ms | **213 / 506** / 549 | | 210 / 280 |
| `third-paused`: 400 at 500 ms | 381 / **462** / 508; 381 / **459** / 536; **395 / 528** / 636 | 443 / 758 / 820; 448 / 738 / 838 | 390 / 430 |
| `ordinary-network`: the same through a handoff, from the pause on | 398 / **704** / 977 | | 400 / 470 |
| The same at 100 Mbit/s per host | 429 / 823 / 1,231 | | p99 1,000 |
| `short-rounds-long-lead`: 400 at 100 ms, a third paused, a handoff with a lead of 150 s | **430 / 907** / 1,355†; 375 / **602** / 1,350; **424 / 1,973 / 3,480, violates P6, and carries over** | 604 / 1,551 / 1,913 | 400 / 500 |
| `short-rounds-handoff`: the same with a lead of 70 s | 377 / **865** / 1,262, **and carries over** | | 400 / 500 |
| `thousand-validators`: 1,000 at 200 ms, a third paused, a lead of 600 s | **513 / 5,125 / 7,256†; 471 / 1,818 / 4,744, and carries over. Both violate P6** | | 430 / 550 |
| `dishonest`, with a lead of 40 s | 393 / **1,531** / 1,936 | | p99 650 |
| `forks`, with a lead of 40 s | 484 / 764 / 861 | | p99 800 |
| `../oversized-chunks` in these regions, with a lead of 60 s | 423 / **1,320** / 1,724, **and carries over** | | p99 1,000 |

† Traced, with `committee.handoff_lead`, which shortens the time before the lead. A 6-hour epoch has a lead of 30 minutes.

In one more run, 400 members certified rounds of 100 ms through a handoff, during which the hosts of 133 lost power for 25 s, and later a region was cut off for 30 s. The handoff ended, the worst window had a p99 of 1,692 ms, and the
region's clients caught up in 2.6 s. **P7 failed**, and the other promises held: one member still had no share 25 s after the epoch's end. Its host had been cut off and lost 62% of its time, and a neighbor there took 68 s to derive its share.
So it was probably still deriving, but its log was not kept.

## Ceremonies

These come from the runs on 24 hosts. A handoff spreads its traffic over its lead, so a longer lead makes it slower and lighter.

| | 400 members | Target | 1,000 members | Target |
| --- | --- | --- | --- | --- |
| Genesis | 16 to 20 s in 13 runs, and **52 s** with 133 cheating dealers; 0.3.0 took 45 to 60 s | 30 s | 59 and 69 s | 180 s |
| A handoff with a third absent, at 100 and 200 ms | 84 s, 85 s and **unfinished**, in a lead of 150 s; 0.3.0 took 102 s | a handoff | **494 s, where the testbed allows 406 for P8, and unfinished**, in a lead of 600 s | a handoff |
| Its cost per validator | 28 to 29 MB received, 2.8 to 4.2 core-s | | **186 MB**, 17 core-s | 170 MB |
| Memory: a run's median, at 400 without a handoff; the peak | 31; 104 MiB | | 48; 221 MiB | 48; 256 MiB |
