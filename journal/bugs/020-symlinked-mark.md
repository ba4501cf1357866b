# A mark behind a symbolic link stopped being shared

**Found by** a model testing the clients and the relay.

**How it showed.** `pelagic get` returned 5, 40 through a link, and 5 again. The link had become a regular file.

**Cause.** The client locked and renamed at the unresolved path.

**Fix.** Each access follows the links first, also to a file that does not exist yet. `DirectoryStore` never replaces the
path that it is given, so it was not affected.

**Tests.** `shares_the_mark_through_symbolic_links`.
