# `DirectoryStore` could load no mark

**Found by** a model testing the clients and the relay.

**How it showed.** With 1,000 other entries in the directory and a reader that was paused now and then, one process got
height 57 and then 5.

**Cause.** `readdir` is not atomic. A writer added a marker behind the reader's cursor, and removed the one ahead of it.

**Fix.** Each anchor has a subdirectory with exactly one marker. Raising the mark renames it, which is a compare-and-swap.
The subdirectory is renamed into place with its marker, so a listing without one has missed it, and is repeated. Markers of
earlier releases are still read, and are left for those releases. The suggested fix, listing until two listings agree, was
not built: two listings can both miss the marker.

**Tests.** "loads the mark although listings miss the entries that change meanwhile" and "loads the mark of release 0.2".

**Cost.** An earlier release that shares the directory does not see the heights that this one stores.
