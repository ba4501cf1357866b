# A skipped round did not raise the Rust mark

**Found by** a model testing the clients.

**How it showed.** `pelagic get` verified heights 105 and 106 for a skipped round. With a stale relay, it then called that
round pending, and returned latest height 10.

**Cause.** Only a certified round raised the mark. TypeScript was right.

**Fix.** A skipped round raises it to the highest verified height.

**Tests.** `skipped_round_raises_the_mark_to_its_proof`.
