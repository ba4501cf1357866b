# One height that no peer served blocked all lower backfill

**Found by** a model reading the code while testing the storage.

**Symptom.** With heights 40, 41 and 90 unserved, a node never got 1 to 36 or 42 to 100.

**Cause.** The backfill asked only for the top page of the highest missing range, and a peer refuses a page whose first height it lacks.

**Fix.** After four attempts, the backfill skips that first height, and returns to the skipped ones after all others. A height of the
newest epoch is reopened, as before. A long gap costs four attempts per height.

**Test.** `backfills_around_heights_that_no_peer_serves_and_returns_to_them` in `sync/history.rs`.
