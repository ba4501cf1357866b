# Seventh pass over keys and retirement, before 0.3

A model that wrote none of the reviewed code searched for violations of P7, and of P4 through retirement, at 579f62a. It read the
key handling and recovery of `safety/`, `sync/`, the control log, the ledger, the registry, the share derivation and the bundles.
It also read the fixes of the sixth pass, and the later changes to the protocol. The last commit that it read is 2543133. This is
no security audit, and nobody else has reviewed its fix.

It found two violations of P7, and none of P4. So it is not the pass that finds none. In both, `q` correct members keep their
shares but finalize nothing in 1,200 s.

## 1. A recovery waits for a decision that its only holder has lost. Fixed

1. Of four members, B is in recovery. Only A receives the commits of a log entry.
2. A writes its log file, and answers B's poll with the longer log. Its checkpoint is not durable yet.
3. A loses power, and that log file is corrupt. The dishonest member stops.
4. A's answer does not count until B has the decision, and B never polled A again. A and C alone cannot decide it again.

The interval is one journal write. By reading, a restart of B would have ended the stall. The test is in the simulator's
`safety/decisions.rs`, and its seed determines whether that write completes. Four of eight seeds stalled, and none without the
corrupt file. With the fix, all eight pass, and so do 400 seeds of the model build.

| option | result |
| --- | --- |
| Answer a poll only once the checkpoint is durable | Not built. Answers would wait for the disk, in the queue of the signatures. |
| Report only the durable head | Not built. The answer already omits the vote quorum of the decided position, so it would hide a lock. |
| Start a new poll after a timeout | Not built. One false answer could then discard all the others, again and again. |
| After a failed download of the decision, poll again the peers that reported a longer log | Chosen. A new answer has the same nonce, and replaces the old one as if that had been lost. |

A mutation lets the old answer count instead. The seeds 89 and 819 of the `key` attack then violate P5.

## 2. Both correct copies of a log file or an Open become corrupt in turn. Not fixed

The [sixth pass](safety-review-sixth-pass-keys.md) noted the case of running holders by reading.
Of four members, C misses the start of a handoff, and the dishonest member stops. One file becomes corrupt on A, and ten minutes
later on B. Then C returns. It cannot apply the log, so its recovery never ends. The test was not kept. It had one seed.

| corrupt file | on A only | on A and B |
| --- | --- | --- |
| the Open of the running ceremony | progress | stall |
| the sealed log, with two decisions | progress | stall |

The results are the same whether the holders keep running or restart after the corruption. By reading, the causes differ:

- A running member reads neither file again. It serves only its last decision from memory, and replaces only the objects in its
  cache, which an Open leaves 20 s after its last use.
- A restarted member detects the corruption. But it fetches decisions and entries only once `q` members have answered its poll, so
  it does not copy B's intact file.

`docs/security.md` does not limit the number of corrupt files, so this is within its fault model. No protocol survives the
simultaneous corruption of all copies. A repair between two corruptions needs a periodic check of the current blobs, and a download
of already applied decisions without a quorum. Neither was built, because behavior was frozen. Serving two more kinds of item
from memory would fix only half of the cases. Larger committees need `f + 1` corrupt copies.

## Read without a finding

| subject | what was tried |
| --- | --- |
| a later backfill (233c3be) | A recovery that never leaves its first stages: only first answers postpone them, and the repetitions are limited. A reopened height after the end of recovery, and contacts that a backfill still needs. |
| earlier registrations and repeated drafts (d5d0786) | A key that is registered earlier, and lost in a rollback. The new wait for a draft is limited. |
| a leaver's polls (6d5a304) | They change when claims arrive, not which count. A leaver in recovery, and the guests' quota. |
| the order of downloads (08bdebc) | The priority still comes first, so the objects for a share wait for no draft. Each combination keeps its turns. |
| decisions and objects from memory (f2980cc, 13b09bf) | A jump with an older last decision, a roster that is only in memory, and a bundle that is rewritten after its deletion. |
| syncs and the checkpoint after a recovery (af365bc, 69ca554, 55d9f85) | A jump that raises `covered_height` over missing heights, and a second recovery that lowers it. Neither skips the sync of S7 or S12. A checkpoint excludes no receipt. |
| S12 | Epoch `e - 1` through two handoffs, and a receipt that a power loss drops after a retirement. |

The dealer, the selection and budgets of drafts, the node's files, the data of 0.1 and 0.2 and the arithmetic were not reviewed.

One violation stayed open, and was [fixed later](../bugs/005-latent-blob-corruption.md).
