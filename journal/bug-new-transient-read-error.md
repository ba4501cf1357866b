# A transient read error on every validator stalls finality (open)

**Found by** a model testing the storage fixes.

**Symptom.** Shortly after a restart, the history's reads fail for 1 s on all four validators. Intact heights are then missing
everywhere, and nothing becomes final until a restart. af20bb4 passes.

**Cause.** An unreadable record now counts as corrupt, and only a start reads a discarded one again. Why that stops certification
was not traced.

**Not fixed yet.** The scrub could reread the discarded heights, and return them to the ledger. The change that caused it stays,
because one bad sector used to stop a node at every start.

**Test.** `transient_read_error_stalls_chain.py` in `known-issues/`.
