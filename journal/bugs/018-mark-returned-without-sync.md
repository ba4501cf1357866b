# A height was returned before its mark was durable

**Found by** a model testing the clients and the relay.

**How it showed.** A client was killed between writing the mark and syncing its directory. The next call returned height 40,
the power failed, and a stale endpoint's height 5 was then accepted. Both clients did so.

**Cause.** A mark that was read counted as durable. New parent directories of the Rust mark were never synced, and those of
the TypeScript mark only by their creator.

**Fix.** Each client tracks the height that it has itself made durable, and stores the mark before it returns any higher one.
Rust writes the file again and does not only sync it, because Linux marks pages clean after a failed `fsync`. The first write
also syncs the ancestors. TypeScript passes a custom store at least the height that it loaded.

**Tests.** `stores_a_mark_that_it_has_only_read_before_it_returns_a_height`, and its namesake in `high-water-mark.test.ts`.

**Cost.** One more write per client, so the mark must be writable even if it is not raised.
