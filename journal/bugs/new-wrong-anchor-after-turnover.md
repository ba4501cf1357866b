# A wrong anchor or wire version was not reported after a turnover

**Found by** a model that tested the operator's procedures.

**Symptom.** Three of four genesis members had left. A joiner with another network's anchor, and the current members as its seeds,
reported only `catching_up`.

**Cause.** Only admitted peers' announcements were counted. A node without a final height admits only the genesis members.

**Fix.** Such a node also reports the problem if most of the seeds that have answered differ from it. Seeds are not trusted, so that
message advises a comparison, and no deletion.

**Test.** `recovering_node_compares_its_anchor_with_its_seeds` in the node's `operation.rs`.

**Cost.** None.
