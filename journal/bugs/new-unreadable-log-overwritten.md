# A start during a read error overwrote the control log

**Found by** a model testing the storage fixes.

**Symptom.** All validators started while their logs gave `EIO` for 3 s. Each replaced the current log with an empty one, and the
chain never left `catching_up`.

**Cause.** Since bug 44, an unreadable blob counts as corrupt. Other blobs are replaced only with the same or newer content, but a log is
rewritten from memory, which a start had filled without it.

**Fix.** A write that shortens a log keeps the longer file, as `log-N.longer`, until a write reaches its size. Reads prefer it while it
is intact, so the members serve each other its decisions once the error ends. Sizes decide, because a read before the write
could succeed where the protocol's had failed.

**Test.** `shorter_write_keeps_the_longest_intact_version`.

**Cost.** A few `stat` calls per write of a log.
