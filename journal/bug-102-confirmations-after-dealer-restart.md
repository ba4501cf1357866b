# K10 may find no confirmed completions after a dealer's restart (open)

**Found by** a model reading the handoff rules ([handoff-review.md](handoff-review.md)).

**Cause.** A restarted dealer announces another completion, so with exactly `q` correct members fewer than `q` may be confirmed,
and equivocating dealers can force a CarryOver.

**Not reproduced,** and no fix was attempted. It has no test.
