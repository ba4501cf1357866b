# A validator stored conflicting certificates and kept signing

**Found by** two models, testing agreement and the known limits.

**Symptom.** After more than `f` rollbacks, a returning node backfilled a branch that contradicted its history, served both, and
stayed ready. Certificates of one hash with different rounds stopped nobody.

**Cause.** The ledger compared only hashes, and only with the certificates in memory.

**Fix.** `are_conflicting` is the one definition of a conflict, and includes the round and the parent. A job compares each stored
run whose neighbors are not in memory with the history: its links, and both ends. A peer's old certificate is compared with both
neighbors too.

**Tests.** `stops_on_a_page_that_contradicts_the_history_after_a_jump` and `stops_on_certificates_that_differ_only_in_the_round`
fail at af20bb4.

**Option not taken.** A check before the insertion misses two adjacent pages that are in flight together. The check after it
misses a conflict only if the process ends between the two; `pelagic audit` then finds it.
