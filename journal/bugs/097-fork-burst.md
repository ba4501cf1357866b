# A burst with a fork at each height took a round trip per height

**Found by.** A model testing agreement.

**Symptom.** 32 heights arrived at once, and at each one chain node first submitted a losing sibling. With exactly `q`
members and round trips of 220 ms, finality took up to 9.2 s.

**Cause.** That member followed its own vote, which had no child, until the timeout quorum arrived. Only then did it
reach the next height, which needed it.

**Fix.** Until a fork has a quorum, a member follows the candidate with the longest branch (C9). A height whose blocks
waited outside the pipeline for a view change signs its timeout with its vote, unless the member is overloaded (V1).

| simulator | highest latency |
| --- | --- |
| before | 8.75 s |
| only following the first candidate that has a child | 2.01 s |
| also voting for it in view 0; rejected, since a test showed that it changes which block wins | 1.57 s |
| following it, with a pipeline that does not count heights in a later view; withdrawn | 1.53 s |
| **following the longest branch, with the early timeout** | 1.62 s |

Models that tested the first fix found two faults in it. If each losing sibling had a child, the burst took 8.7 s again.
And the deeper pipeline let a member vote 32 heights ahead, whereas a recovery relies on 16: a member that had lost its
journal voted twice, and the answer to a poll could omit locks.

**Test.** `burst_with_a_sibling_at_each_height_is_timely`, `burst_with_a_losing_branch_at_each_height_is_timely` and
`burst_of_forks_causes_no_vote_beyond_the_pipeline`. Real processes need at most 1.55 s, and 1.64 s with children.

**Cost.** None measured; [bug 96](096-corrected-branch.md) compares the attacks on views.

## Losing branches that are longer than the chain

A member signed on one branch only, so each of the last heights waited for its parent's timeouts. With each timeout, a member now
also signs one of view 0 for the blocks of that height on the other branches (V2). A timeout restricts nothing, and names
a block that the member holds, so no safety rule changes.

| 32 heights, model arithmetic | branches of 2, 3 and 16 | of 33 |
| --- | --- | --- |
| before | 1.73, 1.87 and 1.87 s | 6.75 s |
| **with the own timeout** | 1.65, 1.65 and 1.68 s | 1.71 s |
| at once; rejected, since it would start needless views on a branch that wins view 0 | 1.65, 1.65 and 1.67 s | 1.69 s |

**Test.** `burst_with_losing_branches_that_are_longer_than_the_chain_is_timely`, which was expected to fail.

**Cost.** A height signs at most one timeout for each of its 16 blocks, as before. A sibling without children adds none.
