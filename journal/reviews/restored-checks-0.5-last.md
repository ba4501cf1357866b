# The last loosened checks

This continues [restored-checks-0.5.md](restored-checks-0.5.md). Rates are from the model build of c6fc7c09. 0.3.0 was not run again.

| check | verdict | evidence |
| --- | --- | --- |
| One member's link at 75% | Already an expected failure | Seed 4 of the first 8 takes 29 s of 20. |
| `backlog_drains_if_votes_wait…` at 75% | **An expected failure**, beside 50% | 3 of 16 seeds exceed 40 s, up to 102 s. In the real build, seed 2 takes 84.5 s. |
| `…_behind_full_queues` at 75% | **An expected failure**, beside 50% | Its three seeds take 61 s, 98 s and over 120 s, of 60. |
| `reconnections_repeat_only…` at 50% | **The assertions of 0.3.0 again:** requested copies count, and over 6 connections stall in every seed | 100 of 100 seeds pass. |
| The same at 75% | **An expected failure** | 3 of 16 seeds send a vote three times or never drain, and the others take 47 to 115 s. The simulator lacks T13, so it closes more streams than the product. |
| The overload seeds at their whole load | **An expected failure:** the attack `full-overload`, in `check-mutations` | The load was reduced in 151 of seeds 10,000 to 10,599. Without that, 10138, 10301 and 10541 never drain, and 10464 fails P6; all have 75%. The 25 such seeds of CI's 2,000 pass, but at that rate every other change of the protocol would fail one. So `overload` keeps the reduction. |
| `burst_of_40_…` at 156 | **An expected failure**, beside 168 | 2 of 8 seeds take 161. Their signatures and outcomes alone are 156 to 157 per height. |
| Its ratio of 0.5 in 0.3.0 | **Wrong**, and not restored | It fails if a single block becomes cheaper. The real build's seed 1 takes 116 messages per height, and fails it, since one block takes 210. On 0.3.0 it allowed 280. |
| Three mutations with directed tests only | **Restored** to [a seed search](../design/successive-disk-losses.md#the-search-reaches-it-again), beside those tests | The new attack is narrower than `key` and `disk-losses`, which still do not find them. |
| `long/random-faults.toml` | **Restored:** a fifth of the heights fork, in three ways; a stream follows every server through its faults | One run with 13 members of c6fc7c09 passed every verdict, with a slowest height of 653 ms. Only a relay's stream is timed, as in 0.3.0. CI does not run it, and did not then. |
| The census of the disks | **Restored** for every scenario: each height that `pelagic audit` lists must be in the raw files | The search matches a certificate's version, height and block hash, and not its signature. |

## Known issues without a test

| issue | test | what it does not show |
| --- | --- | --- |
| A queue of 150 ms | 7 of 10 members drain in 12 to 40 s, and in 6 to 7 s with a queue of 2 s, in six seeds | 90 s. The earlier attempt had 16 members, where one seed of four takes 57 s. |
| A partition of 40 s | The first height takes 2.1 s on processors at 75%, and passes on idle ones | The redials, which may be the cause on processes. |
| An inexact margin | The sweep probes 18 of 33 peers in 2 s | The margin itself. The simulator reports no silent peer, so it takes 59 s there. |
| A relay's memory snapshot | A second relay with the earlier state lowers `latest` | A real snapshot. |
| A leaked identity | Its key is that of an absent member's share, and a copy gets a share | The former address. |
| A slow disk; a proxy's crash | A reply takes three syncs, on processes; the next poll fails | |
| The loss of all datagrams | **None** | Dropping the simulator's datagrams took 1.2 to 8.2 s even on idle processors, since it lacks the transport's report after 400 ms. With that report added, heights took at most 1.8 s at 40 members and 95%, since it closes no idle stream. Neither is the product's behavior. |
