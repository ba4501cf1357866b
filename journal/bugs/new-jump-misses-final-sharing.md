# A jump missed the only final height of a refreshed sharing

**Found by** seed 1932 with `--resize`, on 0abeadc9: a joiner never raised its floor.

**Cause.** Height 1035 was final under a refreshed sharing, and the last one, 1036, under the old one (K7). The joiner fetched both before it knew their epoch, and afterwards
showed only the highest to its log. The chain had stopped, so no later height repeated the evidence. A member would likewise have kept its old share until the next height.

**Fix.** `Epochs` remembers the sharings of the newest unknown epoch's final heights. That seed passes with only this change.

**Test.** `height_that_is_final_before_its_epoch_is_known_supersedes_the_earlier_sharing`.
