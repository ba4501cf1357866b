# Review of the changes to agreement

It covers `agreement/`, `replica/`, `validator/` and `pelagic-safety` from 68e770c7 to eed7bbef. Figures are from the simulator's model build, unless stated.

## Finds

| find | 68e770c7 | with the retry budget |
| --- | --- | --- |
| [The first height after a long stall](../bugs/empty-budget-after-a-stall.md), at 100 members | 1.8 s | 7 to 10 s; 1.5 to 2.1 s with the fix |
| One member sends only false notices. The other collectors of a height, and the next witnesses, are paused. | 1.3 s | 13 s |
| The same at a burst, on 46 processes, one run each | 2.6 s | 6.9 s |
| A member resumes after a minute, and its collectors are down. Slow vote quorums of higher heights restart its timers for `10 R` (C7). | not measured | 3.6 s, in one of three seeds; not fixed |

## No find

- **Commits (S4).** The argument holds when read against the signer, also for versions, void blocks and handoffs. 690 seeds crashed one or all of three correct members during corrections,
  with lost last writes and message loss. The fourth member was down, wiped, rolled back, or hid locks. 366 had commit quorums, and none failed.
  None of 9 sampled seeds of the usual attacks had one, even with more mistakes, and no dishonest behavior targets commits.
- **Forks with exactly `q` of 13,** with restarts of a collector or of all, pauses and mistaken blocks: the times between final heights are those of 68e770c7.
- **A source that withholds each outcome until the member's retry:** at most 1 s, on one site with 16 members.

## Changed tests

| test | verdict |
| --- | --- |
| `coalitions/attacker.rs` | Was weaker: its one lease ended after 24 s of a 60 s run, and it then got few signatures of forks. It now renews the lease. |
| `checker/signatures.rs` | As strict for P1, since a lock beyond view 1 yields no certificate until its share is sent. Only the explorer checks that a decided block without a certified child wins. |
| `explorer.rs`, `pipelined_views.rs`, `signer/tests.rs` | Stricter. |
| `corrections.rs`, `corruption.rs`, `turnover.rs`: a dishonest lease | As strict; only the setup changed. |
| `reserves.rs` | It no longer limits the time between final heights, which P6 does not either. It keeps the limit of 2 s, now also for the pending height. |
| `repair.rs`, a lost outcome | It allows one timeout, but drops that retry, so the collector must still repair within 620 ms. As strict in effect. |
| `backlogs.rs`, long round trips | Weaker: the first heights get six round trips instead of four. That is within P6. |
| `latency.rs`, forks with exactly `q` | The same limit, but only after 15 s without forks. A cold start with forks is no longer covered. |
| `slow_signers.rs`, `commit_timer.rs`, `parts.rs`, `collector/tests.rs` | As strict. |

## Not tried

- After a stall, the debt stays near its limit. A second failure of the collectors then took 2.2 to 2.6 s at 100 members, and 0.8 s on 68e770c7. It should grow with `f`; 400 were not measured.
- Above a debt of 256, a log entry draws no backups, and a source can hold the debt there with false alarms.
- A commit quorum replaces the vote quorum as a collector's outcome of that step, so a repair may send the wrong one.
