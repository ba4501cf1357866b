# A restart revived a ruled-out block

**Found by** a model that compared a restarted node's chain API with that of a twin.

**Symptom.** A block got `can_become_final: false`. After a correction of its parent and a plain restart, it was a candidate again,
and was certified. With round 2^64 - 1 that ends the chain. Conversely, a restart dropped an accepted child of a forgotten orphan.

**Cause.** Only a submission journaled its verdict. The verdicts that a finalization made or ended were in memory, and a later final
block no longer showed their cause.

**Fix.** `prune_blocks` journals both kinds of change, with the existing records. A second model then found that pruning twice
forgot a child of the final block whose own round was too low. Such a child now stays ruled out.

**Tests.** `repeated_pruning_keeps_the_descendants_of_a_low_round_ruled_out`, `restart_makes_no_block_a_candidate_that_a_finalization_has_ruled_out` and
`restart_keeps_the_child_of_a_block_whose_verdict_has_ended`.
