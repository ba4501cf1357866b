# A notice about a lower height's view held view 0

**Found by** `corrected_blocks_change_their_views_together`, on other seeds than its own: 2.04 s.

**Cause.** Two members had voted at the ninth height of a burst, one of them for the mistaken block. The third member's window of 8 admitted it only after the correction. Its view 0 should have expired 0.4 s later,
but the collectors' notices about view 1 of the lower heights held it for another 0.3 s (C12). That height then needed two elections after the others had finished theirs.

**Fix.** No notice holds view 0 while a lower height has a fork or has changed its view. A slow signer that has cost one height its view 0 can now cost the open ones above it theirs; the tests of `slow_signers.rs` still pass.

**Measured** in the model build: 2 of 32 runs failed before, and 0 of 40 after.

**Test.** That one, now with 24 seeds.
