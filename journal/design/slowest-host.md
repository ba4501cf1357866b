# The slowest host of a handoff

## Problem

With exactly `q` members, every dealer awaits the last acknowledgement, and the proposer the last endorsement. Three runs on 24 hosts, with a third paused, carried over:

| run | what the logs and counters showed |
| --- | --- |
| 400 at 100 ms, a lead of 150 s, 27a766a0 | 90% had endorsed at second 97, and 263 of 267 at the deadline of 141. One host lost 66% of its time. Its median queueing delay was 37 to 115 ms, against a target of 25, so its members downloaded at about 0.2 MB/s or less, and uploaded more than that. |
| 1,000 at 200 ms, 600 s, 27a766a0 | A backlog during the dealings left a low held rate. Above it, each short lag halved the limit, which then rose by only 2% per second. |
| The same with the changes below, except the catch-up and the delay from before the ceremony | Half had endorsed at second 496 of 563, and 663 of 667 in the end. The plan aimed at 0.7 of the *remaining* time, which recedes toward the deadline. |

## Packets

One download on a new stream, through a TUN device with a round trip of 120 ms and 0.2% loss, under Linux 7.3 with BBR. These are means of ten, in both directions, with the handshake and the close.

| reader | 21 kB: a dealing of 400 | 52 kB: one of 1,000 | 400 kB: a completion of 1,000 | its time |
| --- | --- | --- | --- | --- |
| the data alone | 18 | 44 | 337 | |
| reads at once | 37.5 | 82.7 | 595 | 0.81 s |
| **waits 15 ms between reads** | **31.7** | **64.6** | **456** | 0.88 s |
| waits 30 ms | 31.0 | 60.6 | 455 | 0.94 s |
| 15 ms, with `SO_RCVBUF` fixed at 64 KiB | 32.1 | 63.9 | 405 | 1.21 s |

Clearing `TCP_QUICKACK` after each read added nothing to the wait. A fixed buffer would cap the copies of the history, so [T19](../../docs/transport.md) only waits. On the cluster, the completions
of 1,000 took about 1,020 packets per MB before it and 910 with it, above the steady load, in one run each. The data alone needs 810.

A dealing also has an announcement and an acknowledgement, of two datagrams each. So at one rate in bytes, the dealings of 400 sent about half as many packets again as the completions. Their cost now includes that.

## Each change's gain

`pelagic-simulator handoff`, with the model arithmetic. Each row lacks one change. The model has neither T18 nor T19.

- *Stalls:* `--validators 31 --hosts 6 --lead-seconds 24 --round-interval-ms 500 --packets-per-second 12000 --steal-percent 66`, six seeds at each `--max-stall-ms`.
- *Drops:* `--validators 84 --lead-seconds 36 --round-interval-ms 250 --packets-per-second 2400 --queue-ms 50`, three seeds.

| build | stalls of 160 ms: handoffs; their mean | of 220 ms | drops: seconds to the seal | drops: p99, ms |
| --- | --- | --- | --- | --- |
| **all changes** | **6; 16.3 s** | **4** | **28.4, 20.9, none** | **874, 558, 1,785** |
| none | 0 | 0 | none, 21.6, none | 748, 569, 1,921 |
| no deadline's delay | 0 | 0 | 28.8, 20.8, none | 571, 569, 1,430 |
| that without the delay from before the ceremony | 6; 17.3 s | 0 | not run | |
| no catch-up | 6; 18.1 s | 2 | not run | |
| no overhead of a dealing | 6; 17.3 s | 5 | 24.5, 19.6, none | 738, 608, 3,347 |
| no limit on a braked member's uploads | 6; 15.5 s | 6 | 24.2, 20.6, none | 633, 594, 1,666 |
| the held rate does not follow the slow increase | as with all | as with all | not run | |

- The deadline's delay ends the carry-overs under stalls, where p99 stayed between 600 and 880 ms with or without it. Under drops it raised p99 in two seeds, by about 300 ms.
- **The limit on uploads gained nothing in the model, and cost about a second or more.** This was measured after the last change to the release. The model charges a stalling host almost nothing for an upload, whereas
  the cluster's was short of processor time. No run there isolates it, so it is the first candidate for removal.
- The last row needs a backlog and later lags, which these inputs lack. Only its unit test shows it.

## Failures and wrong guesses

- **The peak is in the dealings because of their packets.** Only partly. At 1,000, everyone braked 3 s after the Open, with a queueing delay of 1 to 11 ms, while all derived their dealings. Later lags followed single hosts' steal, and went on at a quarter of the rate.
- **A window that grows up to the deadline's delay** changed nothing in twelve seeds ([patch](slowest-host-window.patch)).
- **The deadline's delay on any link.** One seed of 22 members on 0.8 Mbit/s then violated P6. In 40 seeds of the model, the worst p99 was 1,772 ms instead of 1,553. That deadline was out of reach, so the delay now applies from an eighth of the needed rate.
- **An overhead for the smallest dealings** changed the plan of seven members by 1 kB, after which one seed of a restart on full links did not drain. No download ran for most of its trace, so that is the known issue of the slowest links. Dealings below 1 kB now have none.
- **Segments of 1,448 bytes** would save a sixth of the data packets. They were not built: a path that drops them would first stall each peer for 10 s.

## What stands in the way

- A host that drops packets has no long queue, and the brake sees its lag only after a second. Retries of the heights then add load. `handoff_ends_in_time_beside_hosts_that_drop_packets` is the expected failure.
- Completions cannot start before the slowest host has every dealing. At 1,000 that took 214 and 301 s of the lead, and the plan does not speed up late dealings for the completions that follow.
- While a last endorsement is missing, every proposer in turn downloads its skipped parts and repeats its candidate. At 400 that was up to 9,000 candidates per second in all. P8 needs it, since an invalid draft can also lack only a few endorsements.
- Each final height causes a control pass, which takes 1.4 ms instead of 0.4 during a ceremony of 1,000.
