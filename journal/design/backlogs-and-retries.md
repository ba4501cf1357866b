# Backlogs, retries and the leader

## Problem

With 0.2, a backlog of 40 heights took 3.7 s in three regions, and 30 heights over 2 s in one site. Four extra blocks
tipped a busy link or processor into lasting overload. And the leader's region changed the median latency by 40 ms.

Runs with 400 processes used 24 hosts in three regions, once each. Simulated figures are virtual time.

## Backlogs

| option | result |
| --- | --- |
| One pairing check for the outcomes of several heights | Not built. A hinted check takes 75 to 106 µs, so the three of a height are about 5% of its 5 to 7 core-ms. |
| Batched journal writes and messages | Nothing to add: one commit already covers all open heights, and the transport packs each flush. |
| **A pipeline of 16 instead of 6** | Simulated, 31 members, 40 heights: 2.84 s at 6, 1.66 s at 12 and 1.09 s at 20. |
| The leader and two ranks as the only targets | 212 messages per height instead of 720, with 13 members. With a dishonest leader, one height in nine had no correct target, and waited up to 2.7 s for a scaled retry. |
| **Three ranks; all again once a higher height is a step ahead** | 271 messages. A height whose four targets have crashed takes under 2 s instead of 7.1 s, with timeouts of 10 s. |

With 400 processes, 40 heights then took 1.93 and 2.14 s. The first height took about 0.5 s and the rest about 40 ms
each, so the limit is the hosts' or the leader's work, not round trips. It was not profiled further.

## Retries

The input is four extra blocks for 10 simulated members whose links or processors are about three quarters used.

| rule | link | processor |
| --- | --- | --- |
| Retry timers scaled by the 10th percentile of the queueing delay | never drains | never drains |
| A faster signal, and a pipeline that shrinks to 1 | never | never |
| The view timeouts scaled too; one copy per datagram under congestion | 14.9 s | 2.6 s |
| The same, with a floor of 6 heights in flight | 13.5 s | 1.0 s |
| **Only while more than 6 heights are pending** | 12.8 s | 1.0 s |

The second row was a wrong guess. A count of the messages by kind showed a timeout at every height: the vote timeout
had been left unscaled. The other findings were these.

- **The median is unsafe for timeouts.** A third of the peers is the majority of 5.6% of the samples of 21, and with
  exactly `q` correct members, one member's longer timeout delays everyone. A second signal, which required that no peer answered
  promptly, missed 3 of 200 seeds. It was removed: the median now counts only once finality lags.
- **Silence is no overload.** Blocked datagrams also end the samples, and then the retry is what restores progress.
- **The pipeline needs a floor.** When others cause the delay, two heights in flight fall behind the chain. It stays at 6.
- **Waits must not be scaled.** On saturated hosts, forks had gaps of 1.3 to 1.9 s, which fit a scaled election on the slowest host.

| 400 processes; p50 / p99 in ms | `forks` | `dishonest` |
| --- | --- | --- |
| 0.2 on the same hosts | 653 / 1,434 | 612 / 1,448 |
| all delays scaled, targets reduced from 3 pending heights under overload | 763 / 3,245 | 611 / 1,980 |
| no scaling, and no reduction below 8 | 653 / 1,394 | 632 / 1,958 |
| only timeouts scaled | 664 / 1,537 | 670 / 2,638 |

The ceremony and the transport changed between these rows too. The rule that waits for 6 pending heights followed from them.

A first retry after 560 ms instead of 800, if no step has completed, lowered the simulated maximum with all collectors
crashed from 1,282 to 1,143 ms at 100 members. At 500 ms it would fire on 400 ms of block jitter.

## The leader

A collector that is clearly nearer to a quorum claims the lead. It took four corrections.

| version | failure |
| --- | --- |
| The `q`-th smallest round trip | With exactly `q` members that is the worst sample. The lead stayed in a far region for 50 heights, at 520 ms instead of 445 for the farthest client. It is now the `0.9 q`-th. |
| The successor leads at once | Above 500 ms, votes of the next height had already missed it, so one change caused the next. |
| It leads from the height after the next; any other claimant is a challenger | Two groups swapped their leaders forever. A claim now says whether its sender leads. |
| Each member skips the claims of one height after its own change | One member stayed out of phase. All now choose at even heights. |

A liar takes the lead whenever it ranks, as before. No rule that was considered prevents that: a member cannot check
another's round trips, and a coalition can produce variants without leading.

## The tail

The slowest 1% of the heights in `no-faults`, `dishonest` and `forks` all lay in the handoff, with the median host 80 to
100% busy; the first heights of an epoch were no slower than others. No datagram was lost. With exactly `q` correct
members every step waits for the slowest host, whose queue the other members' signals do not show, so they still retry.
Outside the handoff, `dishonest` stayed under 950 ms; within it, **these runs violate P6**. Its variants double the
messages per height before the handoff adds its load. Ignoring the claims of members that send variants would defeat that
scripted behavior, but not a coalition that equivocates only once it leads, so it was not built.
