# A browser crash lost the high-water mark

**Found by** a model testing the clients.

**How it showed.** Chromium was killed 2 s after `getLatest` returned 62. The same profile then accepted 52: its stored mark
was 16.

**Cause.** `localStorage.setItem` counted as durable, but Chromium defers its commits.

**Fix.** `WebStorageStore` also writes the mark of `localStorage` to IndexedDB, with strict durability, and loads the higher
one.

**Tests.** "keeps the mark although localStorage loses its last writes", in Chromium.

**Cost.** One flush per raised mark. Clearing `localStorage` alone no longer resets it.
