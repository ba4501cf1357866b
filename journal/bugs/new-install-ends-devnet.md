# The README's `cargo install` ended the devnet

- **Found by** a model that followed the README in a fresh clone.
- **Symptom.** At the first handoff after the second terminal's `cargo install`, the devnet exited with `cannot start .../pelagic (deleted)`.
- **Cause.** The install replaces `target/release/pelagic`. The devnet asked the kernel for its own path at each joiner's start, and Linux appends ` (deleted)` then.
- **Fix.** A deployment reads that path once, when it opens. `host` uses the same code. The other users of that call run at a program's start, or in benchmarks.
- **Test.** `devnet_starts_joiners_after_its_executable_is_replaced`, which failed with the same error without the fix.
- **Cost.** None.
