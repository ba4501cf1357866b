# The `finalized` tag did not follow the certificates

- **Found by** two testers of 0.4.0. The late update was a known limit of [the design](../design/engine-api.md).
- **Symptoms.** A head below the newest certificate was accepted although it contradicted one. A lagging node's tag stayed at 0. One JSON-RPC error
  reset the tag to 0. A bypassing client finalized a contradicting branch while `/readyz` was 200. An update that timed out could move the head back later.
- **Causes.** An update used only the newest certificate. Every error counted as a missing block. The periodic step compared heights, and not hashes.
  A timeout released the lock.
- **Fix.** Each update is checked against the certificate of its head's height, and carries it. Certificates are cached, and prefetched for consecutive heads.
  Only null, -39001 and Geth's texts are an absence. A tag other than the expected one, and a missing head, are read again. The periodic step always compares
  hashes. An update has no timeout, so the lock outlasts it.
- **Leads that were real.** A tag above the node's head, as after a crash of Geth, made the proxy swallow every replayed head. A synchronizing node got its own
  old tag, although Reth picks its backfill target by that hash; it now gets the certified block, and a contradicting target is refused.
- **Found by the new test.** One false null for an old head passed it on, and moved the head back.
- **Rejected.** Failing an update while no relay has its certificate: a node could then not synchronize through pruned heights. It waited 2 s, and kept the tag. [That was wrong](new-slow-relay-admits-head.md).
- **Cost.** One more read per update. A lagging node's follower verifies one certificate per head. A node that never answers an update, and keeps the
  connection open, blocks later ones. If the connection breaks instead, only the node orders that update with the next.
- **Tests.** `ethereum/test/finalizer.test.ts`.
