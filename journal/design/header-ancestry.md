# Linking a block to the chain's head

**Problem.** A block that is read by number need not be an ancestor of the head that another request returned. That had an
[orphan certified](../bugs/014-unconfirmed-orphan.md), and a [roster read from a fork](../bugs/015-roster-from-fork.md). Only the chosen option
was built; the other figures are by reasoning.

| Option | Requests before the first submission of a backlog of `B` | Verdict |
| --- | --- | --- |
| Read the head again after the block | 66 | Both heads can come from one backend, and the block from another |
| Read height `final + 64 + confirmations` by number, and follow its parents | 65 + confirmations | Proves a count, but neither a tag nor the ancestry of the roster's state |
| Follow parents from the head, and keep every header | `B` | Memory grows with `B` |
| The same, with 16,384 headers and one link per 1,024 blocks (chosen) | `B` | One mechanism for all three uses |

The test of a backlog of 40,000 blocks asserts at most 80,000 requests. One search makes at most 128, and the next continues it.
Without that limit, a validator that has lost its disk, and briefly has no final height, would make its adapter read the whole chain.

**A chain that abandons a certified block** still stops certification. No adapter can repair that: a second certificate at that height
would break the first promise, and JSON-RPC cannot set a fork choice. The operators' remedy is a new anchor.
