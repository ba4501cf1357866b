# Review of the checks that 0.4 changed

A changed fault test must be as strict as the one that it replaces. This review is by a model that wrote none of the changes. It is no security audit.

**Method.** It read the diff of the tests, checkers and mutations from e589efb1 on, and four older changes that no review had covered.
A verdict rests on that reading, unless it gives a result. Tests that were only added were not reviewed.

## Restored

| check | finding | now |
| --- | --- | --- |
| The launcher of `testing/checks` (1b271343) | Its seed selected the order, times and targets of the faults. No scenario did. | `[[episodes]]`, `--seed` and `long/random-faults.toml`. Like the launcher, CI does not run it. The absence through three handoffs stays a fixed scenario. An episode does not wait for the previous one's recovery, so each has an epoch. |
| `oversized-chunks` (1f2829c1) | The chain had come to wait for every share. The heights that were late in 0.3.0 were those before the `q`-th share, so a figure without them is not comparable. | `starts_at_first_share` starts it 2 s after the first share again. Nobody has run that with 400 members. |
| Late responses in `ceremony_attacks/downloads.rs` | The limit rose from 1 to 1.5 s for three sizes, but the mean of four seeds replaced it only for 7 members. | 4 and 16 members have 1 s again; their delays were 0.11 and 0 s. |
| Seed 1733 of the mutations' baseline (4f85da4c) | It was an expected failure, and had come to be skipped. Its backlog now drains, but 74 of its 2,564 heights exceed 2 s. | It must pass like every other, which it does by chance. The known issue has directed expected failures with up to 48 seeds. |

## Still weaker

| check | finding |
| --- | --- |
| The link capacity of the overload seeds (d4583cac) | On one site without second copies, the usual load fills a link to 20 to 37%, as the generator now states. That is up to 1.33 of the former absolute capacity. At 27 to 50%, seed 4 has a second backlog, which `backlogs_of_overload_seeds_drain` forbids, and more seeds fail P6. |
| The utilization of the overload tests (d4583cac) | Five tests on one site now state and use 50%, where 0.3.0 had 74 or 75%. The usual load had fallen 1.5 to 3.6 times, so by calculation none has more absolute capacity than before. At 75% some of their seeds [still fail](../design/overload-feedback.md), and one such test is an expected failure. |
| Missed votes in the process test of health (d4583cac) | The least count fell from 50 to 16, since only a height's witness counts now. The exact participation of each member is still required. The simulator's test again requires over 70 in 40 s, summed over the witnesses. |

The author of these three changes wrote these rows.

## As strict

| check | reason |
| --- | --- |
| S5 exempts a quorum that a faulty node has sent (93829122) | The exemption names the aggregate signature. A correct member's part of it left that member earlier, as a signature or in its own quorum, and was checked then. A correct collector's new quorum is still checked, now also without a claim to the lead. |
| S5 exempts an endorser's skipped parts (K12) | It takes the skipped parts from the product's own function. A mutation of that function must fail the tests in `parts.rs`, and P7's check derives each share from all parts. |
| The census accepts a directory without `format.json`, `anchor.json` and `history` (7d5a6f66) | A missing directory was always left out. Both count as no copy, and a healthy member must still end with every height. |
| The testbed takes `f` and `q` from each epoch (23c2577a) | Without `sizes`, every threshold is unchanged. |
| The clients' timeouts grow by three emulated round trips (3c34d9b1) | They only decide when a client reconnects. The latency limits are unchanged. |
| The forked backlog (0cc973e8) | It requires a submitted leaf at or above the tip, within the same 5 s, in ten seeds. 0.3.0 required one branch in one seed, which V2 does not promise. |
| Four mutations have directed tests instead of a seed search (c131ed98, 0cc973e8) | Each test must pass without its mutation. The two for P7 require the checker's own message. The random seeds no longer reach these four faults, which is a loss of coverage around them. |
| One C library replaces eight (082ab0c9) | Each fault has the same calls, conditions and errors. A misspelled name does not compile. |
| A first receipt awaits one write instead of two (5dfcb696, 224114b5) | The rule changed, and has a model and a test that loses every last write. |
| `reconnection_repeats_a_whole_backlog_under_jitter` | It restarts the leader, and requires P6 and no retry above the first height. A vote that was not repeated would need one. |
| `reconnections_repeat_only_the_lowest_heights…` | It subtracts one copy per request of a collector, and has four seeds instead of two. |
| `block_jitter_causes_no_retry` | It leaves out the genesis, which has no block, and has three seeds instead of one. |
| `burst_of_40_blocks…` allows 0.6 of a single height's messages, for 0.5 | It gained an absolute bound of 156. The single height became cheaper: the test has 154 and 269 messages, so 0.5 would fail. |
| Ceremonies on the slowest links, the first handoff on slow links, and the throughput under overload | Each was an expected failure for a while. The strict forms pass again, and their weaker companions are gone. |
| `failing_proposers_delay_no_fork_after_the_first` searches five times as many seeds | It is an expected failure, and a known issue. Its limit is unchanged. |
| A stall opens 33 idle streams instead of all 200 (658a18dd) | That is T17's purpose. A failure of all datagrams must still open all. With 49 processes, exactly `q` and blocked datagrams, the slowest height took 1.5 s. |
| `finality_is_timely_on_slow_disks` keeps its data in memory (8dcceeaa) | The injected delay, the limit and the seed are unchanged. |

## The files that 1b271343 deleted

A second model read each file of `testing/checks` beside today's testbed. The old checker ran 13 members by hand, and CI never ran it. CI runs the
testbed's scenarios with 7 members and without the time limits. Paths are below `testing/pelagic-testbed`, unless they name another directory.

| file | what checks it today | verdict |
| --- | --- | --- |
| `promises.py` | The verdicts in `src/checker`; see the next table | One check was weaker, and is restored |
| `analysis.py` | `checker/history.rs` and `latency.rs` | Stricter for latency, which counts every subscriber and not the first. Weaker after an outage: 15 s instead of 2, 7 or 10 s. **Restored** for a pause (`long/paused-below-quorum.toml`, 2 s) and for power losses (`long/random-faults.toml`, 10 s). `absence-and-disk-loss.toml` **keeps 15 s for 7**, since it also runs with 400 members |
| `certificates.py` | `certificate.rs` parses, hashes and verifies with `blst`; `disk/group_secret.rs` interpolates | As strict, and as independent of the product. Its search of raw files is gone: see `cluster.py` |
| `mutations.py` | `tests/checker.rs`, and the tests of `group_secret.rs` | Of its falsified records, four had no successor. **Restored:** an unknown block, an unknown committee, a missing receipt and a wrong one. The runner's findings (secrets, erasure, the verifier) are injected as events, so only the threshold, the search and the verifier probe are also tested at their source |
| `scenarios.py` | The episodes of `long/random-faults.toml`, and `absence-and-disk-loss.toml` | All ten exist. A fault starts at a round, and no longer 0 to 60 ms into a height's agreement; the simulator and the simulated disk crash at every step |
| `chain.py` | `runner/feed.rs` | It never submitted an accepted block again, and the testbed does after each restart. **Restored** as the process test `accepted_blocks_become_final_after_a_restart_without_another_submission`. It forked a fifth of the heights, in two or three ways. The testbed's forks have two sides, and the `validator` fuzz target has four |
| `clients.py` | `runner/clients.rs` and `convergence.rs` | The same requests. Fewer streams: the old checker followed every server, and a resumer follows one at a time, preferably a fault's target. At the end, up to 16 servers must serve every height, which was all of them at 13 members |
| `network.py` | `runner/supervisor` | Its rosters permuted all indices, and no process test certified under such a roster. **Restored** as `members_sign_under_their_new_indices_after_a_permuted_roster`; the simulator shuffles its rosters. It awaited a full margin after each scenario. The testbed requires a share and all heights only at the end, and the margin has its own tests (`margin_*`) |
| `cluster.py` | `runner/supervisor`, `disk/census.rs` and `power_loss.rs` | The same faults, and relays lose power too. **Less independent:** the census asks `pelagic audit`, where the old one searched the raw files. `checker_catches_disks_that_ignore_syncs` shows that it still detects a loss |
| `sync_recorder.c` | `disk/shim.c` | Stricter: it reverts every file of the data directory, and not only the journal and the records |
| `runner.py` | `Supervisor::probe_group_secret` | As strict. The verifier must exit with 1, and not only fail |
| `__main__.py`, `run`, `report.py`, `record.py`, `requirements.txt` | `pelagic-testbed run` and `check` | They checked nothing of the product. The seeded order is under [Restored](#restored) |

`long/random-faults.toml` had never run with its time limits, and failed P6 twice with 13 members. Both times a subscriber was waiting for a
server that a fault had hit: first the only relay (4.1 s), then partitioned validators (4.9 s). Other clients had those heights within 0.6 s. It now has two relays and one
subscriber, on the relay that no fault hits, much as the old checker measured. An independent check accepted both changes, and noted that a subscriber's failover now rests on the resumers and `relay-restarts.toml`. It then passed on ed72e56e, with a slowest height of 606 ms. The other limits held: 1.6 s after a power loss, 0.2 s in `paused-below-quorum`, and 1.5 s after the absence.

| checks of `promises.py` | verdict today | as strict |
| --- | --- | --- |
| `completion` | `run` | Yes, relays included |
| `responses`, `refusals` | API, P5 | Yes. `storage_error` passes only in a scenario with failing disks, of which there were none |
| `uniqueness`, `parent_links`, `submission` | P1 | Yes |
| `signatures`, `anchors`, `threshold`, `secrecy`, `erasure` | P2 | Yes. It also searches each disk for copies of the superseded secrets |
| `epochs`, `verifier` | P3 | Yes |
| `durability`, `history`, `retention` | P4, `run` | Yes |
| `latest`, `streams` | P5 | Yes. A served certificate must also not change |
| `latency`, `stalls` | `latency`, P6 | See `analysis.py` |
| `voters` | P6 | It checked only the first certificate of each height for a stopped signer. **Restored** for every variant; `p6_catches_a_stopped_signer_in_a_later_variant` fails without that |
| `key_survival`, `share_recovery` | P7, `absence-and-disk-loss.toml` | Yes. The destroyed members never return, so the absent ones must sign |
| `rosters`, `handoff_durations` | P8 | Yes, with the same limit. It also excuses more than `f` faulty members, which no old scenario had without an outage |
