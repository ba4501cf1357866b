# A node was ready without the genesis seal

**Found by** a model reading the readiness predicate.

**Symptom.** A joiner that had not yet downloaded the seal was ready. Successive disk losses could so remove every copy, after which
a node without an anchor never joins.

**Cause.** S15 did not cover the seal, because a chain of 0.2 may have none.

**Fix.** It is a deficit once `f + 1` members claim to hold it.

**Test.** `joiner_is_restored_only_with_the_genesis_seal_that_the_members_hold`.
