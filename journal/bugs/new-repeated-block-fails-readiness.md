# Repeating an old block made a validator unready

**Found by** a model that tested the chain API.

**Symptom.** After a repetition of a block that was over 16 heights old, the node reported `no_blocks` until the next block.

**Cause.** The diagnostics took the last submitted height for the chain node's progress.

**Fix.** A final block that is not above the last height is ignored.

**Test.** `only_a_block_of_an_open_height_lowers_the_last_height` in `diagnostics/chain_feed.rs`.

**Cost.** None.
