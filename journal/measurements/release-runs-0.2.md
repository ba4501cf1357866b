# The full-size runs of version 0.2

[The figures](#figures) are at the end. Up to seven deployments ran at once on one farm, which may have slowed each other.

| Build | Runs |
| --- | --- |
| de628f6 | The alternating runs, the first line of every other regional row, the other settings, and the remaining scenarios. The committee and root relay of the two million subscribers. |
| f1f0d07, which fixes the order of drafts and the download timeout | The full deployment; MTU 1,500; hosts of one core; one machine; the last line of the rows with 133 paused, dishonest members and forks; `oversized-chunks`, `absence-and-disk-loss`, `dishonest-handoff`, `false-accusers` and `handoff-crash-points`; the other relays of the two million subscribers; 100,032 simulator seeds from 200,000 with modelled curve arithmetic, of which none failed. |
| The release, which also announces shares on each connection | The independent check, and the tests. |

The scheduled upgrade's pause was measured before all three.

## What fails, and what is known

**Handoffs with 133 faulty members have no margin in an 80-second epoch.** They take 28 to 34 s of the 33 to 34 s that
remain after the Open, and the slowest host's processors are busy throughout.

| Scenario | de628f6 | f1f0d07 | Observation |
| --- | --- | --- | --- |
| `absence-and-disk-loss` | 2 of 3 handoffs | 1 of 3 | P7 passed both times. |
| `false-accusers` | 0 of 1 | 0 of 1 | Hosts are saturated for the last 27 s. Probably the accusers' missing acknowledgements make all 400 verify two thirds of 267 full encryptions, which is twice the work of 133 absences. |
| `handoff-crash-points` | 0 of 1 | 0 of 1 | It passed at 43031c2 with 857 crashes, and now has 3,400 to 4,000. Not diagnosed. The suspects are the reminders' backoff and the batched sync of bundles. |
| `regions/forks` | 0 of 1 | 0 of 1 | Forks add to the processor load. |
| `oversized-chunks` | 0 of 1 | 1 of 1 | Fixed by f1f0d07. |

The next things to try are sending the encryptions' y coordinates or hints for them
([verifiable-encryption.md](../design/verifiable-encryption.md)), and starting the handoff earlier in a short epoch.

**A saturated link stalls certification.** With the interfaces' MTU lowered to 1,500, the chain stopped at about the
height at which completions are downloaded, and gained only a few heights in the remaining 40 s. It was run once and not
traced. The download rate is fixed, and the certification lane drops a connection after 2 s without an acknowledgement, so
congestion would turn into reconnections. In a stall, every validator also probes every other each 4 s. The rate should follow
a congestion signal, such as the latency of heights.

**Hosts of one core never finish genesis.** The Open is decided after about 2.5 minutes, and the hosts then stay saturated.
Version 0.1 finished. [complete-dealings.md](../design/complete-dealings.md) has what was tried.

**`handoff-kills` cannot be judged on several hosts.** Each host starts an `at_phase` fault when it sees that phase itself.

**The full deployment missed the handoff of epoch 7.** The partition of C's 128 members began about 5 s before that
handoff was due, which left 56 s. It was not diagnosed. The next handoff, also without C, completed; the longest took 47 s.

An earlier full deployment, on de628f6, lost three machines of the farm unplanned. It was abandoned unchecked when f1f0d07
replaced that build.

## Figures

Latency is p50 / p99 / maximum in ms. Bold figures missed the targets of 0.2.

### Three regions

Regions A, B and C have 136, 136 and 128 validators, a relay and its clients each, and round trips of 80 (A–B), 160 (A–C)
and 220 ms (B–C). Each line is one [testbed](../../docs/testbed.md) run of a file in `scenarios/regions/`: 160 heights with a handoff of 40.
The two versions alternated on the same machines.

| Scenario | 0.2.0 | 0.1.0 | Target |
| --- | --- | --- | --- |
| No faults | **244 / 427** / 514 | 276 / 391 / 438 | 220 / 300 |
| | **227 / 385** / 430 | 287 / 399 / 451 | |
| | **226 / 347** / 374 | 281 / 390 / 464 | |
| 133 paused | **460 / 626** / 667 | 646 / 899 / 1,157 | 450 / 620 / 900 |
| | 422 / 575 / 624 | 507 / 1,492 / 2,035 | |
| | 444 / **627** / 665 | 488 / 764 / 1,264 | |
| The same, on other machines | **475 / 1,106 / 1,183** | | |
| 133 paused, 0.2% loss | **567** / 834 / 869 | 1,051 / 1,982 / 2,123 | 550 / 850 / 1,100 |
| | 549 / 813 / 898 | 1,261 / 2,588 / 2,677 | |
| | **555 / 860** / 1,020 | 1,061 / 2,039 / 2,192 | |
| The same, MTU 1,500, hosts of 8 cores | **567 / 40,202 / 40,283; 64 heights missing** | | |
| The leader and 132 collectors paused | 433 / 940 / 1,499 | no certificate | maximum 1,800 |
| 133 dishonest and coordinated | 613 / **1,297** / 1,329 | | 700 / 900 |
| | 605 / **1,404** / 1,451 | | |
| The same, with every collector of 13 heights | 613 / 1,305 / 1,418 | | p99 1,500; maximum 2,000 |
| Forks in half of the rounds, 267 alive | 547 / 1,000 / 1,078 | | p99 1,000 |
| | 532 / **1,038** / 1,352 | | |
| 150 ms of jitter in block delivery | 324 / 520 / 575 | | |
| 400 ms of jitter | 498 / 691 / 733 | | |

Both runs with forks **missed their handoff**, for which the short epoch leaves 33 s. With the 1,500-byte MTU, certification
**stalled during the handoff, which violates P6**. The likely cause is that a host's validators together download about
400 Mbit/s, which is more than its tunnel then carries.

### Ceremonies

Processor time is that of the whole process, beyond certification's 7.4 core-ms per round, in the runs above.
[Cryptography](../../docs/performance.md#cryptography) has the arithmetic alone.

| Measure | All present | Target | 133 never acknowledge | Target |
| --- | --- | --- | --- | --- |
| Handoff, from dealing to activation | **10.3, 10.8**, 9.2 s | 10 s | 27.9–32.9 s | 35 s |
| Processor time per validator | 0.9–1.1 core-s | 0.5 of arithmetic | **4.0–4.8** core-s | 3.5 of arithmetic |
| Download per validator | 16 MB | | 42 MB | 50 MB |
| Memory: median; peak | 26; 51 MiB | 32; 96 MiB | **36–38; 101–106** MiB | 32; 96 MiB |

A returning member has its share after 0.6 s (target 5 s). In `oversized-chunks`, the last of 133 cheated members has its
share after 6.2 s (target 60 s).

### Other settings

One run each.

| Setting | Result | Target |
| --- | --- | --- |
| One site, through a handoff | 65 / **185** / 229 | p99 120 |
| Three regions, hosts of one core | **genesis does not finish in 5 minutes** | every window under 2 s |
| 1,000 validators on 64 machines in three regions | 288 / **673** / 803; the handoff takes 44 s, and memory peaks at 166 MiB | p99 500 |
| First certificate after the quorum returns; after all restart | 0.5 s; 7.4 s | 2 s; 10 s |
| A backlog of 40 heights in three regions | **3.7 s** | 3.5 s |
| One machine of 32 cores, data in memory, no handoff | 48 / 81 / 81; 2.1 core-s per height | p50 117–133, measured on a disk |
| A scheduled upgrade on that machine: pause of finality | **10.4–12.3 s** | 5 s |

```sh
pelagic bench --devnet --validators 400 --heights 60 --epoch-length 43200 --churn 0 --phase-window-ms 4000
pelagic devnet --validators 400 --churn 0 --epoch-length 9999 --upgrade-height 30
```

### Faults

Each file in `scenarios/` ran once with 400 validators on 24 or 25 machines in one site, because one machine lacks the
processor time for 133 verifiable encryptions per dealing. `fork-backlog-burst` has 10 validators, and runs in the tests.
Every verdict passed unless stated. Most handoffs have 38 s in all, where a 6-hour epoch allows 28 minutes.

| Scenario | Latency | Also |
| --- | --- | --- |
| `baseline` | 73 / 196 / 205 | |
| `exact-quorum` | 92 / 255 / 288 | Handoff in 31 s |
| `below-quorum` | 89 / 322 / 322 | |
| `bad-partials` | 148 / 294 / 394 | |
| `dishonest-handoff` | 114 / 373 / 430 | Handoff in 25 s |
| `collector-kills` | 64 / 189 / 193 | |
| `targeted-pauses` | 72 / 546 / 1,041 | |
| `forks` | 81 / 271 / 289 | |
| `partitions` | 61 / 304 / 307 | |
| `latency-matrix` | 330 / 460 / 467 | |
| `power-loss` | 55 / 69 / 69 | |
| `wiped-disks` | 69 / 477 / 519 | |
| `rolled-back-disks` | 60 / 308 / 322 | |
| `disk-faults` | 96 / 209 / 215 | |
| `absent-members` | 101 / 535 / 615 | Handoff in 31 s |
| `absence-and-disk-loss` | 116 / 349 / 567 | **P8 fails: two of three handoffs carry over.** The key survives, and the returning members certify after 7.8 s |
| `oversized-chunks` | 107 / 612 / 711 | The returning members certify after 6.6 s |
| `complaint-storm` | 65 / 184 / 197 | Handoff in 10 s |
| `cheating-dealers` | 57 / 391 / 505 | Handoff in 21 s |
| `false-accusers` | 70 / 353 / 357 | **P8 fails: the handoff carries over.** Nobody is disqualified |
| `handoff-crash-points` | 66 / 292 / 361 | **P8 fails: the handoff carries over**, with 3,446 crashes |
| `handoff-kills` | 63 / 165 / 197 | **P6's verdict fails**: six hosts cut their power 16 s after the others, so heights were certified during a declared stall |
| `turnover` | 61 / 192 / 292 | 11 handoffs of at most 11 s |

### Full deployment

`scenarios/hosts/upgrade.toml` ran in the three regions with 0.2% loss: two minutes on 0.1.0, an upgrade, and 30 minutes
with handoffs of 40 and a cheating dealer. The faults were power cuts of two hosts, and then of all within 18 s; a partition of C
through two handoffs; the destruction of a host in A; 133 paused collectors; and two capped disks. P1 to P7 passed on all
3,900 heights. **P8 failed: one of 16 handoffs, the first during the partition, carried over.**

| Measure | Result |
| --- | --- |
| Latency outside the declared outages | 251 / 551 / 1,514; the worst 30-second window has p99 1,507 |
| Backlog drained after the upgrade; the power cut of all; C's return | 8.1 s; 14.6 s; 9.9 s |
| Disks with the last final height after the power cut of all | 298, of 134 required |
