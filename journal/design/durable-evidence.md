# Durable evidence for every irreversible step

## The problem

Two model reviews of 0.2 (caade1c) demonstrated these with four members, at most one of them dishonest. The tests are in the simulator's `audit` and `safety` directories.

| Schedule | Result |
| --- | --- |
| A lagging member is shown a later epoch's certificate, compacts its journal and restarts | Two final certificates at one height |
| One corrupt history record or roster, and a restart | Two certificates, or two seals |
| One corrupt sealed log after a refresh | The live share is erased |
| Slow backfill through a full turnover | A height survives only on retired nodes |
| A missed seal or genesis, with the leavers stopped | A permanent stall with `q` correct members |
| A restart at a seal; one reminder to a leaver | An older `latest`; a leaver that never retires |

The first three have one cause. The bound of decided instances and the list of live sharings existed only in memory, and justified durable deletions. A restart rebuilt them lower than they had been. 100,000 seeds missed it, because a seed had about 34 heights and compaction needed 32 KiB, and no seed corrupted a public file.

## The checkpoint

| Option | Verdict |
| --- | --- |
| Make the jump over epochs durable | Fixes the first schedule only. |
| Store the two bounds in each snapshot | Fixes the first two. But the only correct holder of a decision can lose it to a corrupt file, and then refuses the position for good. |
| **Store the bounds with the last decision and the highest final certificate** | Chosen. The certificate also repeats the jump at the next start. |

The first version also raised the bound from the disk at every start, even from the name of a log file. The design model found a stall in that within minutes: the bound moved without its decision. A journal that has a checkpoint still holds every record above it, so only the journals of 0.1 and 0.2 need the disk.

The bound does not exclude receipts. A receipt can be lost from every disk, and must then be signed again.

A journaled certificate used to go when the final height passed it, also by a jump that left it out of the history. It now stays until the history has that height.

## Erasure

The smallest fix, two lines that stop replay at the hole, leaves erasure depending on a complete list. It also fails at the second restart, because the first one rewrites the corrupt log as an empty one. So a hole is now a log without its seal, and erasure needs no list: the newest final sharing orders every secret by its ceremony, and its Open names all keys that a later Open can inherit. A validator that knows less erases later. Erasure no longer waits for recovery.

Bundles are named by digest, so their deletion still compares with a list. It requires a final height under the newest sharing, and a log that has reached the checkpoint. The model showed that this is sound only if the checkpoint is durable before an endorsement leaves, so endorsements now pass through the write-ahead log.

## Jumping on a certificate without a receipt

The review proposed jumping on any certificate of a later epoch. That proves the seal, but not that the earlier heights are final, and a member that skipped a refresh could then be the missing signer of their receipts. The jump therefore needs all earlier heights final at this member. Where they are not, no leaver has retired either.

A member without an anchor now applies the genesis log without waiting for `q` genesis members to answer. That wait relied on their transport keys, which are no more erased than the vote keys that sign the decisions, so nothing is lost.

## Retirement

| Option | Verdict |
| --- | --- |
| Sign an epoch's first receipt only with a complete history | Finality would wait for a joiner's backfill of months. |
| The leaver polls its successors after the boundary | 16,000 connections as guests at 400 members, just when the new committee starts. |
| **Successors state their complete epochs in the messages that already announce shares** | Chosen. S7 covers the last epoch, so the claims from before the boundary suffice. |

The review's test passed with that alone. An added assertion, that the leavers do retire once the network heals, failed: nobody asked them for the history, because they were no longer admitted. A validator with missing heights now also asks the guests that poll it.

## Making `safety` sufficient

The end of recovery, the committee root of a certificate, erasure, retirement and every check behind an endorsement moved into `safety`. An auditor no longer follows a `bool` or an unchecked `Verified` from another component.

Drawing the limits from each seed found one more stall at once. With room for one withheld signature, each retry's vote displaced the timeout. A refused request is now repeated when the queue has room.
