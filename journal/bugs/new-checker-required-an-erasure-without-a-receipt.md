# The simulator's checker required an erasure without a receipt

**Found by** seed 8109437 of the model build: `S10: node 0 never erased floor-000000000003-0002`. The product was right.

**Cause.** After a refresh, the last height had a certificate under each sharing. Node 0 got a quorum of partial receipts for both, and combined those of the earlier sharing. No receipt of the later one ever existed, and the chain then stopped, so every node had to keep both.
The checker permits an erasure once a collector *could* combine a receipt, since it may use that before it sends it. It also took that as the moment from which the erasure is required.

**Fix.** It requires an erasure, and a leaver's retirement, only after a receipt that a node has sent or stored. The checks against an early erasure are unchanged.

**Test.** That seed, and the mutation `S10: a share is never erased`, which the checker must still find.
