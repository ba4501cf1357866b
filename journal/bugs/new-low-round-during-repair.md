# A block with too low a round was accepted during a repair

**Found by** a model that read the ledger, and reproduced in a unit test.

**Symptom.** While a hole in the newest epoch lowered the final height, a block that the reported final block rules out by its round
got `can_become_final: true`. It was never certified.

**Cause.** `find_low_round` compared it with the block at the lowered height, or with none.

**Fix.** It uses the certificate at the reported height if the ledger holds it.

**Test.** `low_round_is_ruled_out_while_a_hole_lowers_the_final_height`.

**Cost.** None.
