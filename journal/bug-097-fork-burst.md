# A burst with a fork at each height took a round trip per height

**Found by.** A model testing agreement.

**Symptom.** 32 heights arrived at once, and at each one chain node first submitted a losing sibling. With exactly `q`
members and round trips of 220 ms, finality took up to 9.2 s.

**Cause.** That member followed its own vote, which had no child, until the timeout quorum arrived. Only then did it
reach the next height, which needed it.

**Fix.** Until a fork has a quorum, a member follows its first candidate that has a child. A height in a later view does
not count toward `pipeline_depth`, unless the member is overloaded (C9).

| simulator | highest latency |
| --- | --- |
| before | 8.75 s |
| only following that candidate | 2.01 s |
| also voting for it in view 0; rejected, since a test showed that it changes which block wins | 1.57 s |
| following it, with the deeper pipeline | 1.53 s |

**Test.** `burst_with_a_sibling_at_each_height_is_timely`. Real processes need at most 1.44 s.

**Cost.** None measured; [bug 96](bug-096-corrected-branch.md) compares the attacks on views.
