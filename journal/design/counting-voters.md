# Counting only members that can vote

**Problem.** Model testers found three wrong answers on real processes.

- Two of seven members restarted without their chain nodes. The margin stayed 2, and stopping one more member stalled finality.
- A member whose blocks came 5 s late was in no bitmap, but showed 100% participation and no problem.
- A single silent host of 400 stayed in the margin for up to a minute, and a non-member's margin was too low.

## The chain node

Only the node's diagnostics knew that blocks were missing, and the claim to the peers was made in the protocol. `ChainFeed` now decides that
in the protocol, the inventory carries the result, and the diagnostics only word it.

| option | result |
| --- | --- |
| Make it an unready reason | Rejected: such a member is correct. R7 would pause finality for it, and the simulator would count it as faulty. |
| Send the diagnostics' verdict in as an input | Rejected: the simulator would never run the decision. |
| Count members by the bitmaps | Rejected: healthy members are in 65 to 79% of them, and distant ones in none. |
| Require a fraction of timely blocks | Rejected: a chain node that polls `GET /v1/blocks` skips heights that are already final. One timely block per timeout suffices. |

The first version left one trigger of `no_blocks` in the node, the distance of 16 heights. With 100 ms rounds it fired 4 s before the claim changed, which failed
8 of 18 runs of the process test. It moved to `ChainFeed` too, and 18 of 18 passed.

The cost: the margin is negative while the whole chain pauses, since no member can tell that from a stopped chain node.

## Participation

Any signature counted, because a distant member skips the vote if the quorum arrives first. But a partial signature needs no block. Now only
votes count, and a member that had the block in time without voting sends `LateVote` to the ranked collectors. The deadline is a
time after finality; it was four heights.

A real vote after the quorum was rejected: the instance may be excluded already (S11), and after a fork it would be a double vote.
`LateVote` has no signature. The channel authenticates it, which suffices for a collector's own count. A dishonest member can send it without a
chain node, as it can copy a vote. A signed report should therefore aggregate the collectors' counts, and not rely on one.

In the simulator, a member that is 800 ms late and in no bitmap has 100%, and one that is 5 s late has 0%.

## Silent hosts

Each member probes the others in its own order, so some member probes a failed host within a fraction of a second. It now tells the others,
which probe for themselves. A report is no evidence, so a false one costs one probe. With 400 endpoints in virtual time and 50 ms per message,
all had dropped the host after 7.05 s. A faster sweep would cost processor time at all times.

## Non-members

Members send their inventories only to admitted peers, over connections that a non-member lacks. It reports `null`, and the two special cases for it are gone.
