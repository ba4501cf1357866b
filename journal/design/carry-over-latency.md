# The first height after a carry-over

## Problem

The independent check runs exactly 5 of 7 validators with restarts, 30% forks, 200 ms rounds and 50-height epochs. In 4 of 13
runs at 8c168ad, p99 was 2.0 to 3.0 s. A build that printed every agreement message showed several causes. The earlier
diagnosis, a leader killed during the CarryOver, was only a part of the first.

| cause | cost in the traces | change |
| --- | --- | --- |
| Members had voted for a ceremony entry when the CarryOver became due. They cannot vote again in that view, and the others no longer accept that entry. | 1.1 to 1.2 s | The primary ends such a view after a step budget. The first time, that does not cost its term. |
| The view timer kept the backoff of views that had failed on the expired entry. | 2.4 s at view 2, in the simulator | The exponent counts from the view in which the CarryOver became due. |
| A restarted leader proposed the CarryOver, and a member that still held its earlier proposal ignored it. | 1.0 s | A CarryOver may replace a proposal once. |
| Members stored the seal before the collector did, which dropped their votes for the next epoch. | 0.7 to 0.8 s | The collector keeps one such vote per height and sender. |
| A member that restarted during a view change had nothing to send, so nobody told it the view, proposal or sign request. | 0.7 to 1.2 s, for blocks too | Collectors answer its greeting with them. |
| A heartbeat that waited for its target's restart was the only round trip sample, and made the step budget 438 ms. | 0.8 s | A recovery poll cancels the heartbeats to its sender. |
| A member heard `f + 1` demotions while recovering, and joined only at the next heartbeat. | 0.7 to 0.8 s | It joins when it has recovered. |
| After a restart of the committee, a fork split the votes that view 1 takes without a proposal. | 0.4 s and a term | They are cast only when there is one block. |

## Result

The seed is that of the failing runs. The machine was shared.

| changes | runs | runs that miss P6 | highest p99 | maximum |
| --- | --- | --- | --- | --- |
| none | 13 | 4 | 2.97 s | 2.97 s |
| the first four, and a leader that repeats its view proof | 26 | 0 | 1.97 s | 2.08 s |
| the first six | 26 | 0 | 1.57 s | 1.57 s |
| all eight | 13 | 0 | 1.16 s; the next is 0.75 s | 1.21 s |

In the simulator, the first two changes are tested separately: 865 ms becomes less than 300 ms, and 2,427 ms less than 1,200 ms.

## Rejected

| option | why |
| --- | --- |
| Only a longer margin before the boundary, the first plan | The backlog of a 2 s stall is ten heights, and drains in a fraction of a second. The check then found the backoff in 140-height epochs with no node failing, where a margin would not have helped. |
| The leader repeats its view proof to members that have not reported | Built, and replaced by the answer to a greeting. It waited for a retry timer, and did not cover blocks. |
| End any view that has no quorum one step timeout after the deadline | Not built. A CarryOver needs a fetch and two commits, so healthy views would end too. |

## Silent sources

The check also paused `f` members, and resumed one that had missed a handoff. It needed up to 11.8 s for four log entries,
because each retry asked one peer, every second one the same paused leader, with a growing timeout. A retry now asks four peers,
and so does every first request for 2 s after a timeout. Remembering only the last silent source still gave 2.4 s in one
of eight runs, because each entry has its own.

That still missed 2 s in about one run of six, and we blamed the fetches again. Tracing the jobs showed that each write took
0.11, 0.22 or 0.44 s, the disk gate's longest wait per sync. A commit that spans the pause lasts seconds, and the gate stays
closed for twice the average commit. One commit now counts as at most four average ones, or 40 ms. With the failing seed, the
slowest height of a run fell from 0.83–2.05 s (6 runs) to 0.70–1.12 s (12 runs).

## Slow disks

With 80 ms per fsync, 200 ms rounds and 70-height epochs, a CarryOver takes 1.9 s without any failure, and was due 0.6 s before
the boundary. Each of its syncs also waited 100 ms at the disk gate, yielding to the height that was waiting for it. Seven runs
of each build ran at the same time:

| build | p99 | handoffs that finished |
| --- | --- | --- |
| bc3c42a | 1.63 to 2.33 s | 8 |
| a margin of at least a second, up to a sixth of the lead (0fd5334) | 1.32 to 1.62 s | 0 |
| also no gate while an epoch's first height waits | 0.92 to 1.17 s | 0 |

The margin has a cost: this ceremony needs about 6.5 s of a 7 s lead, and no longer fits. It changes nothing for 500 ms rounds.
