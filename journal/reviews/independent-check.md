# Independent check

Models that wrote none of the product code made this check. It is not an external audit. A first set of scenarios checked `9b5dbb4` and `bc3c42a`, and a second set was added at `8c168ad`. Everything was repeated on `ea6476a`, `70ef1b6` and `d4e2f34`, and again on `15107c2`, after the last fix.

**Result on `15107c2`.** 60 of 61 scenarios passed, unchanged and with new seeds. **One failed:** it requires a handoff after repeated restarts, and the epoch was carried over (finding 11, open). P1 to P6 held in all 61. The highest p99 was 1.41 s, and the slowest height took 1.58 s. No run was repeated. A low-priority CI run shared the machine.

All 61 had passed on `d4e2f34`, with a p99 of at most 1.30 s, as had four seeds that failed before. That build still had a P6 miss that this check did not detect (finding 12).

## Method

A harness in Python, outside the repository, shares no code with the testbed. It runs 4 to 100 real `pelagic` validators and a relay on one machine, for about 50 s per scenario, with 200 or 500 ms rounds. Each run has a new seed.

- Its chain feed submits blocks and rosters through the chain API. Up to 30% of the heights fork. Each node gets the candidates in its own order, which changes at a restart.
- Its clients poll `latest` on every server, read heights, ranges and rounds, and move streams between servers. It records every reply, and verifies both signatures of each certificate with `blst`.
- A preloaded library copies each file and directory listing at its `fsync`. A power loss restores only those copies, so it also drops unsynced renames and deletions. A *torn* one also keeps random unsynced sectors and directory entries.
- A TCP proxy adds delay and partitions. A *silent* member is stopped with `SIGSTOP`, so its connections stay open.
- Latency runs from the round's due time, or from the quorum's return if that is later, to the first client's reply. In a run of fewer than 100 heights, the p99 is the maximum. A seed fixes the harness's choices, not the timing.

The 61 scenarios on `15107c2` recorded 8,898 heights, 846,013 replies and 6,110 process restarts.

**The checker can fail.** It reported each of 13 bugs seeded into a passing record. With disks that ignore `fsync`, it reported P4. With an earlier build that ignores restored reservations, it found 45 double votes.

## Promises

| promise | check | on `15107c2` |
| --- | --- | --- |
| P1 | Every served or stored certificate of a height names one submitted block, and parents link. | held |
| P2 | All certificates verify under the genesis key. `q` shares of a sharing interpolate to its secret, and `q - 1` do not. No file contains the secret. | held |
| P3 | Epochs and committee roots match the heights and rosters. `pelagic verify` accepts epoch 0's signature at its handoff height, and rejects it one later. | held |
| P4 | In 246 power losses of all nodes, every height that a client had seen was on `f + 1` disks. No height is missing. | held |
| P5 | No server's `latest` decreases, or is below `min_height`. Streams and `pelagic watch` have no gap or repeat. | held |
| P6, quorum | Each certificate has `q` voters that were running. A partition without a quorum certifies no new block. | held |
| P6, latency | p99 is at most 2 s in each run. | held; at most 1.41 s |
| P6, ceremonies | Exactly `q` of 4 to 22 hold shares and run through handoffs, refreshes and carry-overs, with 500 ms rounds. | held; at most 0.23 s |
| P6, log entries | With `q` or `q + 1` running, the leader or all of them fail while an entry is being decided. | held; at most 0.35 s |
| P6, boundaries | `f` fail at a boundary. Or exactly `q` restart there, also after the leavers have stopped. | held; at most 0.46 s |
| P6, changing quorums | One member returns and the leader fails, repeatedly. Or `q` restart while `f` are silent. | held; at most 0.94 s, and 1.41 s on slow networks |
| P6, 100 members | 33, the leader among them, fail before, during and after a handoff, and all lose power once. | held; at most 0.56 s |
| Clients do not delay signing | 5 of 7 run. The collector and a signer have one core each, and serve 600 streams and over 17,000 requests per second each, through a handoff. | held; p50 20 ms with load, and 19 ms without |
| Torn writes are dropped | 226 files torn during heights, ceremonies and first starts, 68 of them in a scenario that also tears sectors. Every node starts unaided. | held; see finding 7 |
| P5, shipped clients | TypeScript clients share one mark, and `pelagic get` and `watch` another. Clients are killed, and servers are isolated, paused, wiped and restarted. | held |
| Limits | A relay's 256 connections and 500 requests per second per address, the cost of a range, exempt networks, total connections of a relay and a node, and header sizes. | held |
| One vote per view | 433 times, a member got a block 40 ms before a power loss of some or all members, and then a competing block. It is never in that block's bitmap of view 0. | held |
| A 200 from the chain API is durable | The block or roster survives a power loss, and the block becomes final without another submission. | held |
| A node catches up before it answers | For a height that was final at its start, it answers 200 or 503, never 404 or a lower `latest`. | held |
| A wiped or rolled-back member recovers | Up to `f` at once have a share within 30 s, and later the whole history. | held; at most 9.2 s |
| Erasure | Retired leavers have no secrets, no file contains a superseded share, and secrets have mode 0600. | held |
| Roster refusals name the cause | Ten invalid rosters, four with a wrong proof of possession, before and after a valid one and a restart. | held |
| Damage is never served | An edited genesis file, a corrupt share, log or sharing, a second process and a failed `fsync` stop the node. A corrupt certificate is fetched again. | held |
| `audit`, `verify-transcript` | They accept every stopped disk and each run's last ceremony. | held |
| Upgrades | Directories of `3920e5f` open after a power loss as a handoff starts, and in a rolling upgrade. | held |
| Status codes, caching, size and backlog limits | Compared with the documentation on a node and a relay. | held |
| A wrong hint costs only time | Two scenarios, with a build that corrupts three hints in four. | held on `9b5dbb4` |

## Findings

Maximum latency in seconds, one figure per run. "Stall" is a timeout of 15 s while the scenario waited for a few heights. The machine was shared.

| scenario | `3920e5f` | `9b5dbb4` | `bc3c42a` | `7e05829`, `ea6476a` | `70ef1b6` | `d4e2f34` | `15107c2` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7 of 10 run, and some of them restart | 0.47, 0.38 | 2.26, 3.12, 3.32 | 0.76 | 0.54, 0.50 | 0.59 | 0.64 | 0.49 |
| the same with forks | stall | stall | 0.74 | 0.50, 0.30 | 0.56 | 0.49 | 0.52 |
| 7 of 10 run, isolated forks | 0.84 | 0.84 | 0.14 | 0.15, 0.13 | 0.13 | 0.13 | 0.14 |
| all 16 lose power and 11 return, with forks | 7.88 | stall | 0.75 | 0.48, 0.64 | 0.45 | 0.55 | 0.46 |
| all 25 restart repeatedly, with handoffs and forks | 1.00, 2.78 | 3.16, 2.68, 3.06 | 1.01 | 0.75, 0.74 | 0.58 | 0.66 | 0.53 |
| power loss between vote and lock, 7 and 16 members | | 1.99, 2.88 | 0.33, 0.50 | 0.32, 0.48; 0.36, 0.52 | 0.35, 0.48 | 0.36, 0.48 | 0.28, 0.35 |
| partitions, with handoffs and forks | | 1.96, 2.24 | 0.83 | 0.85, 1.96 | 0.58 | 0.75 | 0.73 |
| pauses and kills that include the collector | 2.16, 1.82 | 2.00, 1.84 | 0.89 | 0.65, 0.57 | 0.45 | 0.29 | 0.55 |
| `f` of 25 fail while there are standbys | | 0.17 | 0.31 | 0.33, 0.32 | 0.32 | 0.37 | 0.32 |
| one handoff with 220 ms round trips | 0.63 | 0.66 | 0.69 | 0.72, 0.61 | 0.72 | 0.70 | 0.70 |
| one handoff with 80 ms per `fsync` | 0.78 | 0.63 | 0.63 | 0.62, 0.65 | 0.66 | 0.59 | 0.67 |
| 80 ms per `fsync`, epochs of 70 heights | 2.34 | 2.06, 2.06 | 1.91 | 1.98, 1.92 | 2.32 | 1.32, 1.51, 1.31 | 1.58 |
| 5 of 7 run, with restarts, forks and epochs of 50 heights | | stall | 0.66, 0.76, 1.02, 1.39, 2.80, 3.09, 3.41 | 0.58, 0.55 | 1.27 | 0.76 | 0.61 |

1. **Fixed: an abstention waited for the view timer.** Reservations caused this regression. With at most `f` restarted members, nobody joined their timeout.
2. **Fixed: a fork waited for the view timer,** which the backlog then lengthened. This bug was older. [deadlocked-views.md](../design/deadlocked-views.md) has both fixes.
3. **Fixed: the first height of a very short epoch took over 3 s.** That is the table's last row. The height waited for the carry-over. Four more runs on `ea6476a`, with a seed that had failed, took at most 0.73 s, and 0.74 s on `70ef1b6`.
4. **Fixed: a complete request with a 40,000-byte header got a 200.** It now gets the documented 431.
5. **Fixed: a carry-over inherited the view backoff of the entry that it replaced.** With conflicting rosters and no failed member, the Open reached view 3, and the next epoch's first height took 2.57 s on `8c168ad`. The same seed now takes 0.04 s. [carry-over-latency.md](../design/carry-over-latency.md) has the fixes for this and finding 3.
6. **Fixed: a member caught up slowly while `f` peers were silent.** 9 of 13 run. A member that missed a handoff resumes and still reports a share, and then the leader falls silent. Heights stall until that member has the new share. It counts as faulty until then, so this exceeds P6's assumptions. When the scenario waits for its log first, 9 runs took at most 1.05 s.

   | build | runs with a p99 above 2 s | maximum per run, in seconds | where the time goes |
   | --- | --- | --- | --- |
   | `6f947bd` | 7 of 8 | 2.29 to 11.83 | Each log entry is requested from one peer at a time, with backoff. |
   | `8cdadda`, `7e05829` | 2 of 9 | 0.73 to 2.66 | Retries go to several peers, but an entry still takes up to 1.1 s. |
   | `ea6476a` | 2 of 10 | 0.47 to 2.28 | In both misses the member resumed after the boundary, recovered again in 1.3 and 1.7 s, and had its share 1.3 and 0.8 s later. |
   | `70ef1b6` | 1 of 3 | 2.66 with a new seed; 0.55 and 1.57 with the two that had failed | The member resumed at the boundary and fetched four entries in sequence, at 0.4 to 1.0 s each. It had its share after 2.5 s. |
   | `d4e2f34` | 0 of 3 | 0.83 with a new seed; 0.58 with the seed that took 2.66; 0.70 | |
   | `15107c2` | 0 of 1 | 0.94 | |

   This check blamed the fetches. The product's authors traced the remaining delay to the disk gate, which stayed closed after a commit that spanned the pause. Four runs cannot exclude a miss that occurred in about one run of five; [carry-over-latency.md](../design/carry-over-latency.md) has their 12 further runs.

7. **`audit` assumes that a 512-byte sector is written atomically.** It reports a history record that is torn inside a sector as corrupt. The node starts and serves the whole history anyway. The scenario that tears sectors therefore runs `audit` only at its end, and the other scenarios keep or drop whole sectors.
8. **Fixed: a primary that was cut off was demoted late.** The partition scenario passed on `ea6476a` with a p99 of 1.77 s, which this check did not trace. The product's authors then found real P6 misses, of up to 2.11 s, in larger samples. [failover-timers.md](../design/failover-timers.md) has the fixes. On `70ef1b6`, the three seeds that had failed took at most 0.44 s. They ran among 9 clusters at once, and had failed among 13 or 39.
9. **Fixed, at a cost: a carry-over on slow disks took about 2 s.** With 80 ms per `fsync`, 200 ms rounds and epochs of 70 heights, the p99 was 1.92 s on `70ef1b6`. It was 0.91 to 1.11 s in three runs on `d4e2f34`, and 1.18 s on `15107c2`. The carry-over is due earlier, which leaves the ceremony less time: 2 of 12 boundaries changed the committee, against 3 of 6 on `ea6476a` and `70ef1b6`. The scenario has never required a handoff. The one that does, with the same disks and a lead of 20 s, passes. The margin is unchanged for 500 ms rounds.
10. **Within the limit, and not traced.** With exactly `q` running and 160 ms round trips, the p99 was 1.61, 1.84, 1.30 and 1.41 s on the last four builds. When `q` of 22 restart while `f` are silent, it was 0.38, 1.08 and 0.70 s on the last three. One run per build does not separate a change from noise.
11. **Open: an Open with too few votes waits for the view timer, which can cost the handoff.** Exactly 5 of 7 run, with forks, 200 ms rounds and an epoch of 200 heights. Some of them lose power about every three heights, until 31 heights before the boundary in this run. With seed 1799389314 the epoch was carried over. Certification continued, and no height took more than 0.65 s.

    | time | event |
    | --- | --- |
    | during the restarts | Three members vote for an Open in view 0. The other two never vote in that view. |
    | 42.5 s | The last member recovers, and a new term restarts the view timer. |
    | 45.7 s | The term and the view change, after about two phase windows and four step timeouts. |
    | 46.5 s | View 1 decides a different Open. |
    | 47.0 s | The CarryOver is decided. |

    The votes are from the members' journals, and the cause is inferred from the code. A restarted member registers again, so the remaining voters reject the older Open, and the others cannot vote twice in a view. The primary ends such a view early only when a CarryOver is due. The defect is older than the last changes: one of four runs on `bc3c42a` failed in the same way, with four votes in view 0, and this check did not trace it then. The five runs between the two builds passed.
12. **Missed by this check: three primaries in a row that were cut off exceeded P6.** The product's authors found that on several machines, after `d4e2f34` had passed here. `7e0a8b2` probes the backups, and `15107c2` sends them acknowledgements until a new primary is heard. No scenario here selects successive primaries to cut off, so this run checks those commits for regressions, and does not confirm the fix.

## Review of `7e0a8b2` and `15107c2`

By reading only. It found no risk to P1 to P5.

- Only timers and recipients change. A term still needs `q` demotions, and an acknowledgement still leaves only after the journal is durable.
- A probe has a nonce of zero. Its reply matches neither the random recovery nonce nor a heartbeat, so it counts neither toward recovery nor as a round trip sample.

These effects on P6 were not measured:

- An unanswered probe is not repeated and has no expiry; any message from that backup, or a timely height, clears it. After a lost probe, a healthy backup can start its term with a silence timeout of zero. It loses the term if `f + 1` members in that state enter the term before they hear it. Its broadcast then clears the probe.
- A backup that answers its probe and then stays silent still gets a whole timeout, so dishonest primaries in a row cost as much as before.
- A demotion for silence is first repeated after 1 s instead of 0.8 s, at the minimum timeout.

The API scenario's first run on `bc3c42a` failed for two errors in the checker. It still expected that 431, and it rejected the documented 500 from a node whose `fsync` had been made to fail. It passed once both were corrected.

Four new scenarios were corrected after their first runs. Two had reported false failures: one waited for an Open that conflicting rosters made undecidable, and one compared old logs that a member may skip. Two missed their target: one never restarted its joiner, and one cut the power after the carry-over was decided. No latency limit changed.

## Changed tests

The scenario files and the testbed's checker are unchanged since `3920e5f`.

| change | verdict |
| --- | --- |
| The replay test accepted any of three broadcasts instead of a certificate. | Weaker. The old assertion is back, over 12 epochs, beside the new one. |
| Simulator runs without faults stopped withholding rosters. | A weaker workload, and no test needed the change. Reverted. |
| The simulator's O1 accepts a vote under a durable reservation. | As strict: that vote is checked against A1. |
| Two poll tests use 150 ms instead of 500 and 200 ms. | As strict. One observes the first poll interval, which shrank from 742 to 152 ms, and the other's limit is tighter. |
| `0f3cfbc` reserves loopback addresses for scenario tests. | As strict: only addresses changed. |
| From `8c168ad` to `ea6476a`, tests were added, and two gained cases. | Stricter. No assertion, limit, seed or workload was removed or loosened. |
| From `ea6476a` to `70ef1b6`, three tests were added, and two now share `submit_fork`. | As strict. In one of the two, only the blocks' round and hashes differ. |
| `stalling_primary_is_demoted_at_the_minimum_duration_of_its_term` failed, and now drops view timeouts. | As strict for the demotion deadline, with the same limits and seed; see below. |
| From `70ef1b6` to `d4e2f34`, three unit tests were added, and none was edited or removed. | Stricter; reviewed by reading only. They cover the gate's bypass, its outlier limit and the margin, but not the driver's condition for the bypass. |
| The carry-over margin grew for rounds below 500 ms. | No test was loosened. Deadlines are the same in the simulator and with 500 ms rounds. Process tests with shorter rounds give a carry-over more time and a handoff less. This check's `carry_over_*` scenarios keep their deadlines, so their faults still coincide with the carry-over. |
| From `d4e2f34` to `15107c2`, one simulator test was added, and none was edited or removed. | Stricter; reviewed by reading only. It drops all messages from the four collectors of 13 members, and requires 2 s for each of eight heights, with three seeds. It has no forks, no ceremony and no healthy backup whose probe is lost. |

The demotion test was checked by disabling each timer change in a copy of `70ef1b6`. The cells are the durations of three stalled terms in milliseconds, with limits of 200, 200 and 350. Two more seeds agree within 6 ms.

| build | original workload | without view timeouts |
| --- | --- | --- |
| unchanged | 164, 166, **483** | 164, 166, 326 |
| no demotion deadline | 164, 166, **482** | 164, 166, **485** |
| a new term inherits the retry backoff | 164, **325**, 326 | 164, **325**, **641** |

The original workload gives the same result with and without the deadline, so it could not test it. The replacement detects both bugs. The original failure is not a fault of the system: view 0 ends just before the deadline, the primary gets one step timeout to lead view 1, and the height is final after 0.90 s. The replacement's workload is narrower, and does not bound that extra timeout. Each of the other two tests that were new at `70ef1b6` also fails when its change is disabled.

## Not covered

Committees above 100; several machines; successive primaries that are cut off, except by chance; dishonest validators, for which [false-deadlocks.md](../design/false-deadlocks.md) records a miss in the simulator; packet loss; a carry-over among builds with different margins; secrets in memory; processors without IFMA; a node's per-address limits, which exempt loopback, and IPv6 prefixes; the TypeScript client in a browser; and the Solidity verifier.

## Version 0.2

The harness is now in `checks/`; `checks/run` runs it. A model that wrote none of the product wrote it, from the documents and the layouts of the stored files. It verifies signatures with arkworks.

**Result.** No run showed a wrong answer, a lost height or a lost key. Of 16 runs, 11 passed, two missed P6 during one overload of the shared machine, and three failed through errors of the harness.

### Method

Rounds take 500 ms, and the phase window is 300 ms. One round in five forks into two or three blocks, which each node gets in its own order. Every epoch replaces as many members as it may, and shuffles the indices. Each node and each of two relays has a subscriber and a poller, and 32 readers move among them. The ten scenarios of `checks/scenarios.py` run in a seeded order.

- A preloaded library copies the journal and the history at each sync. A power loss reverts them to those copies.
- Latency runs from the round's due time to a relay's subscriber. Time below the quorum does not count, nor the time to the next certificate, up to 8 s after a restart of all nodes and 5 s after the absent members return.
- The harness interpolates the group secret from the stored shares. With it, 36 falsified copies of each complete record show that each of the 25 checks can fail.

| promise | checks |
| --- | --- |
| P1 | All served or synced certificates of a height name one submitted block, and parents link. |
| P2 | Certificates and anchors have the genesis key. `q` shares of a sharing yield its secret, and `q - 1` do not. No file contains it. Leavers keep no secret, and no node keeps a superseded share for 5 s. |
| P3 | Epochs and committees match the heights and rosters. `pelagic verify` accepts a signature at the handoff height, and rejects it one later. |
| P4 | At each power loss, `f + 1` nodes have synced every height that a client has. No server denies a height that it has served, and finally all serve the whole history. |
| P5 | `latest` never decreases on a server, across wiped and rolled-back disks too, and obeys `min_height`. Streams have no gap or repetition. |
| P6 | The p99 of each 30 s, which is its maximum, is at most 2 s. Each certificate lists `q` running voters, and nothing new is certified below the quorum. |
| P7 | `f` members or joiners miss three handoffs, `f` others lose their disks and stay down, and the chain continues. Each wiped or rolled-back member gets a share. |
| P8 | Each roster takes over, also with `f` silent, within the documented windows plus 2 s and 0.1 s per member. |

### Runs

The machine had 32 cores, shared with builds and simulations. Seeds 1 to 8 first ran on unmerged builds of the new protocol. Times are seconds. "Return" runs from the absent members' start to the next certificate.

| seed | build | members | heights | load, median and maximum | latency p50, p99, maximum | longest handoff | return | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | | 13 | 285 | 24, 31 | 0.03, 0.79, 0.89 | 1.7 | 1.36 | passed |
| 2 | | 4 | 237 | 54, 68 | 0.04, 0.19, 0.69 | 1.4 | 2.88 | passed |
| 3 | | 7 | 240 | 54, 68 | 0.04, 0.81, 0.90 | 1.5 | 1.31 | passed |
| 4 | | 13 | 253 | 54, 68 | 0.05, 0.78, 0.99 | 2.1 | 4.72 | passed |
| 5 | | 4 | 26 | 46, 49 | stall | | | **failed:** error 1 |
| 6 | | 7 | 60 | 47, 144 | stall | 0.2 | | **failed:** error 1 |
| 7 | | 7 | 796 | 75, 193 | 0.04, 0.78, 0.87 | 1.2 | | passed; only faults in handoffs |
| 8 | | 34 | 426 | 112, 193 | 0.16, 1.44, 2.09 | 5.0 | 5.65 | **failed:** error 2 |
| 5 | | 4 | 581 | 33, 49 | 0.02, 0.67, 0.78 | 1.5 | | passed; only short scenarios |
| 6 | | 7 | 585 | 33, 49 | 0.02, 0.76, 0.92 | 1.5 | | passed; only disk faults |
| 8 | `13e0075` | 34 | 487 | 50, 69 | 0.09, 1.05, 1.22 | 3.3 | 1.55 | passed |
| 9 | `13e0075` | 13 | 347 | 49, 67 | 0.06, 1.03, 1.11 | 2.1 | under 1 | passed |
| 10 | `13e0075` | 6 | 246 | 72, 99 | 0.05, 0.81, 0.95 | 2.0 | under 1 | passed |
| 11 | `449f825` | 64 | 698 | 119, 300 | 0.11, 2.94, 4.18 | 8.6 | 2.59 | **P6 failed:** finding 3 |
| 12 | `449f825` | 10 | 725 | 113, 300 | 0.04, 1.51, 2.51 | 6.6 | 1.29 | **P6 failed:** finding 3 |
| 13 | `a8ae2a0` | 13 | 367 | 164, 293 | 0.06, 0.90, 0.99 | 2.1 | 2.63 | passed |

### Findings

1. **Open at `a8ae2a0`: a returning member searches for its bundle at random.** It asks 1, 2, 3, 3, ... random peers, after 0, 0.4, 1.2, 2.4, 4.0 and 5.6 s. Dead members, joiners and the other absent members do not answer. The members were active after 0.3 s, but the chain resumed after up to 5.65 s, against a target of 5 s. The cause is from reading the code.
2. **Open, within P6: a fork of three blocks can take 0.65 to 0.9 s on loopback.** Each height above 0.5 s with seed 1 had three blocks and ended in view 2. The probable cause is that view 1 starts before the lowest block has arrived, splits, and waits for `vote_timeout`.
3. **P6 failed under overload.** Two independent networks were late in the same seconds, while other work raised the load average from 56 to 275. That is a correlation; the runs were not repeated.

### Errors of the harness

1. It took `has_share` as proof that a rolled-back member had recovered, and stopped `f` others. The member lacked its share of the next epoch's sealed sharing, so the chain stalled at the boundary with more than `f` faults. The first diagnosis blamed the status, wrongly: the node did report the problem `no_share`. The harness now also waits for the full `share_holder_margin`.
2. It spent 2 s deleting directories in its event loop, produced a block that late, and recorded the outage's start afterwards. It now records the start first, and renames the directories.

No limit changed. After seed 4, the scenario with power losses during a handoff was added, and an outage's allowance began to end at the next certificate.

### Fuzzing

No target found a defect. Each ran for 120 s on one core per column.

| target | executions | with AddressSanitizer | target | executions | with AddressSanitizer |
| --- | --- | --- | --- | --- | --- |
| `anchor` | 20,377,561 | 3,310,642 | `genesis` | 1,596,081 | 317,507 |
| `bundle` | 10,970 | 4,495 | `history` | 34,875 | 80,801 |
| `certificate` | 909,060 | stopped at 1,028 | `journal` | 7,166 | 3,431 |
| `complaint` | 2,938,713 | 374,460 | `message` | 41,289,713 | 1,119,586 |
| `completion` | 67,508 | 12,020 | `point` | 722,313 | 452,206 |
| `dealing` | 91,950 | 16,208 | `record` | 18,002,693 | 319,481 |
| `encryption` | 61,435 | 18,607 | `roster` | 889,382 | 62,815 |
| `entry` | 18,488,184 | 612,400 | `sharing` | 847,025 | 202,929 |
| `evidence` | 365,038 | not run | `validator` | 63 | not run |

One execution of `validator` is a whole chain, with 32 edited copies of each message of one member. Its first version read the edits from the input, and so tried only a few new ones per second.

Two assertions were wrong. `certificate` accepted only the certificates of its own fixture, and failed on a valid one in the corpus of an earlier build; it now compares with `blst`. `history` required signed records, but the fuzzer copied a CRC-32 from a comparison; it now requires exactly the records with valid checksums. A history trusts its checksum, and does not verify a signature when it reads.

### Not covered

Committees above 64; dishonest members; delay, loss and partitions; unsynced blobs, secrets and directory entries; secrets in memory; the shipped clients; and upgrades from 0.1. Below 34 members, `f` pauses cannot cover all collectors of a height. The fuzz targets omit the transport's handshake and framing, the HTTP and event stream parsers, and the node's configuration and key files.

### Repetition on the final build

Another model, which wrote neither the product nor the harness, repeated the check on the code of `de628f6`, with the default settings and new seeds. These are its only runs. Both passed P1 to P8, and detected all 36 falsified records.

| seed | members | heights | exchanges | load, median and maximum | latency p50, p99, maximum | longest handoff | return |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 481907 | 13 | 397 | 138,809 | 101, 139 | 0.05, 0.83, 0.91 | 1.8 | 0.33 |
| 481908 | 34 | 550 | 218,162 | 72, 112 | 0.08, 1.17, 1.83 | 3.6 | 1.34 |

The 1.83 s occurred after 11 disks were wiped, and was not traced. The harness itself was up to 1.19 s late in that run.

### Review of `dd55de7` and `de628f6`

Reading found no defect in safety or durability. A batch of bundles is synced and renamed, and its directory synced, before the sharing is stored and endorsed. A bundle without its common part reads as missing. The harness does not drop unsynced blobs, so the runs above do not test this order.

1. **Open at `de628f6`: dishonest members can multiply a ceremony's download timeouts by 16.** The timeout follows the mean download time, to which any proposer contributes. In the simulator, `f` members each announced a draft every 50 ms, served it 9 s late, and never served their dealings and completions. The handoff still completed. At 400 members, one timeout would be 70 s instead of 4.4 s; that figure is computed. The `f + 1`-th largest of the members' download times would resist this, and was not tried.

   | handoff in seconds, one seed | 4 members | 7 members | 16 members |
   | --- | --- | --- | --- |
   | prompt responses | 1.10 | 1.81 | 1.20 |
   | late responses | 1.81 | 2.52 | 9.04 |
   | late responses, with `MAX_EXTENSION_MULTIPLE` of 1 | 1.10 | 1.81 | 1.14 |

2. **Open at `de628f6`, by reading only: three delays.**
   - The control pass that queues a proposer's skipped proofs starts no job for them. A later pass does.
   - A draft whose completions are downloaded but not yet verified gets the maximum timeout count. Its correct proposer then ranks last for the four download slots at that position.
   - A member can still propose and endorse the Activate of a superseded refresh, although R1 says otherwise.

### Changed tests of 0.2

Four defects of [protocol-review.md](protocol-review.md) were restored together in a copy, to test the scripted attacks. The other verdicts are from reading. The first versions of the harness and of the fuzz assertions were never committed, so the current code was compared with their descriptions above.

| change | verdict |
| --- | --- |
| `5c93e0e` gathers registrations for one more height. | As strict. Only the preparation is longer, and it has a new assertion. The attack's height, the seed and the deadline are unchanged. |
| `9cda7fd` runs the late complaints with four seeds, and withholds acknowledgements. | Stricter, with the same limit. It fails when the candidate delay restarts. |
| `9cda7fd` sets the phase window of the download attacks to 1 s. | As strict, with the same deadline. Both tests of the fetch window fail when abandoned requests count toward it. |
| `9cda7fd` allows 66 s instead of 16 s after a withdrawn request. | **Weaker, and unnecessary:** `70a3839` replaced the fix that needed it. Both versions pass, and both fail with the defect, so the original should return. |
| `9cda7fd` drops one condition on a forged completion's hash. | As strict: the test still requires exactly `q - 1` endorsements. With or without the change, however, **`unfinished_refresh_does_not_prevent_a_handoff` passes without the `can_open` filter** that it was written for. |
| `54f9a62` lets a stored later log end an instance. | As strict for S5. That log is durable, and a restart resumes from it, so the node cannot vote in the skipped one again. S1 is unchanged. |
| `be65b81` checks S9 only while the ceremony runs. | **Weaker:** the rule was narrowed after a failure, and the product is unchanged. No promise depends on the excluded acknowledgements, because the next entry has fixed the sharing's completions, or abandoned them. |
| `3b3bfa4` runs `handoff_crash_points` alone, and at most 12 tests at once. | The assertions, limits and seeds are the same. The competing load is lower. |
| The harness also waits for the full `share_holder_margin`. | As strict. It keeps the scenarios within `f` faults, and requires more within the same recovery timeout. |
| The harness records an outage's start before it destroys the disks. | As strict. The quorum is lost at the first kill, and the allowance is unchanged. |
| The `certificate` fuzz target compares with `blst`. | As strict: it checks both acceptance and rejection. |
| The `history` fuzz target requires exactly the records with valid checksums. | Correct. It no longer requires signatures, which a checksum cannot ensure, and it requires every intact record. |
| `delivers_a_large_broadcast_to_every_recipient` lost its minimum duration. | As strict for delivery, with the same workload. `705c22d` deleted the pacing. |

## After the last fixes

The authors ran the committed harness once more, with 13 members and seed 590211. At f1f0d07 **the run failed**: it
timed out waiting for every member to report a full `share_holder_margin`, and so read no history for P4. Every member held
its share. A validator that restarted just after a seal understated the margin for up to 20 s, because it learned
its peers' shares only from recovery replies and heartbeats. Peers now send their shares on each connection. With that
fix and an unchanged harness, the same seed passed P1 to P8. No unit test covers the fix.
