# A stalled disk under the state directory stops the chain node's head

- **Found by** [a review](../reviews/0.5-last-connector-fixes.md).
- **Symptom.** While `fsync` of `follow` was blocked for 25 s, no update passed for 25.2 and 25.6 s, against 1.1 s without the stall. `engine_failed` said that the node had not answered. Afterwards it caught up, and neither the head nor `finalized` fell.
- **Cause.** [Each update is synced](new-update-across-restart.md) before it is sent, without a timeout. 0.4.0 stored none.
- **Open.** No fix was tried. After a timeout, an update would be sent without a record, so a crash could move the head back again, and late writes would need an order.
- **Test.** An expected failure in `finalizer.test.ts`: "... while the state directory's disk stalls".
