# 146: A seal with many variants took hours

- **Found by** calculation, in [the design](../design/sealed-segments.md): 82 MB for each of 667 reviewers, at 2 MB/s, is 7 hours.
- **Cause.** With variants at over 5% of the heights, most parts of each chunk differ. Only the proposer held its chunks, since a review stores nothing.
- **Fix.** A reviewer keeps the last 32 differing chunks that it has verified in memory, and serves differences from them. Every second attempt already went to a random peer, and all reviewers
  proceed in one order, so the holders of a chunk multiply. A proposal that only adds tallies keeps its download.
- **Rejected by argument.** A fingerprint per certificate gains a factor of 20 at 5%, and none at 100%. Storing unsealed variants lets dishonest proposers leave files. A fixed tree needs repairs around a third of its nodes.
- **Cost.** Up to 12 MB of memory at 1,000 members.
- **Not measured** at 1,000 members. The remaining bound is each member's own download: 21 minutes for 82 MB at the lowest rate, 64 kB/s.
- **Test.** In `reviewers_serve_each_other_the_chunks_of_a_proposal`, the proposer's chunks reach one reviewer. Without the fix there is no seal in 400 s.
