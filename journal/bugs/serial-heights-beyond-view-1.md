# Heights beyond view 1 were signed one per round trip

**Found by** a review, as the known issue of consecutive corrected blocks.

**Cause.** S4 accepts a parent's lock only from views 0 and 1, and S14 sends a corrected block to view 2.

**Fix.** Such a block gets commits, whose quorum replaces its certificate in S4. [mistaken-blocks.md](../design/mistaken-blocks.md#commits) has the options. The batch takes 1.7 to 2.35 s instead of 2.4 to 3.1, so the issue stays open.

**Tests.** `heights_that_need_view_2_are_signed_together`, two tests of the signer, and the explorer.
