# Measuring on many machines

Release 0.1's figures from several machines each needed hand-made faults and analysis, and the checker printed
"P6 pass" over a 60-second stall. Comparing two releases in alternating runs needs one file per setting, a short run and
a summary.

## Decisions

| Problem | Chosen | Rejected, and why |
| --- | --- | --- |
| All hosts must pause the same "next 133 collectors" | The first host selects once, and names a release time 750 ms ahead | Each host selecting alone: they can see different leaders, and a union of 134 stalls any protocol. All hosts asking one validator: another host may already have paused it |
| Releases have different identity and configuration formats | The measured binary's own `provision` writes them, in 0.4 s for 440 keys on a memory file system | Deleting new fields from the testbed's files needs an edit for each new field |
| A part waited 63 s after the last round | `convergence_ms`, 5 s in the performance scenarios. A run takes 127 s, of which 25 are for a genesis ceremony that took 13 to 15 | Epochs below 160 heights: a handoff with 133 paused and packet loss took 30 of its 40 s |
| "133 members spread over all hosts" | `step = 11` | `step = 3`, as before. Indices go to 24 hosts in turn, so it takes 8 whole hosts |
| P8 from a record | Every epoch with a roster hands off, unless its second half had an outage or more than `f` faults | A count of handoffs per run lets a scenario's allowance for outages excuse a veto |

The devnet and the testbed share child processes, chain links, status polling and the metrics parser. Each keeps its own
block source, supervision loop and certificate follower. The devnet resumes an endless chain, and verifies every height
through the product's client. The testbed derives two branches from a schedule, and needs only the highest height,
also during outages in which that client rejects every certificate as too old.

## Clocks

The first run on six machines, with 10 validators, failed P5 three times, and three client hosts in one site had medians of 0, 22 and
51 ms. Their clocks differed by 54 ms, and drifted by up to 0.8 ms in 30 s. With the measured offsets added to the same
record, P5 passed and the medians were 30, 31 and 33 ms. Later runs kept the clocks within about a millisecond. Figures
of 0.1 that were taken without that carry an error of tens of milliseconds.

## Release 0.1 in three regions

Commit 6bab9c4 on 24 virtual machines of 4 cores with an MTU of 60,000 bytes, one run each. The first three rows ran on
other machines than the rest.

| Scenario | p50 / p99 / maximum, ms | Worst window, ms | Handoff | Also |
| --- | --- | --- | --- | --- |
| `no-faults` | 284 / 398 / 493 | 427 | 12.5 s | 0.73 core-s and 16 MB per validator and handoff; 20 MiB, peak 45 |
| `paused` | 485 / 1,232 / 1,463 | 1,421 | 24.7 s | |
| `paused-with-loss` | 1,123 / 1,961 / 2,171 | 2,145 | 29.9 s | P6 fails |
| `collectors-paused` | no certificate in 80 s | | none | P6 and P8 fail |
| `dishonest-collectors`, each equivocating alone | 1,285 / 4,504 / 5,034 | 5,004 | 14.4 s | P6 fails |
| `forks` | 785 / 1,836 / 1,882 | 1,845 | 25.7 s | |
| `returning-member` | 281 / 399 / 481 | 445 | 18.5 s | A share after 1.8 s |
| `outages` | | | | First certificate 0.5 s after the quorum returns, and 2.3 s after all restart |
| `backlog` | | | | 40 heights in 1.3 s |

`absence-and-disk-loss` fails P7 on 0.1 with 7 validators, as it must: 3 members end with a share, and the quorum is 5.
