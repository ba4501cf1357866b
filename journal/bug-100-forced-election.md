# A forced election at a fork exceeds 2 s (open)

**Found by** models that attacked forks in the simulator.

**Symptom and cause.** A dishonest proposer wins a third of the elections, and hides its quorum.
[optimistic-views.md](optimistic-views.md) has the figures, of up to 10.9 s.

**No further fix was attempted.**

**Tests.** The two `should_panic` tests in the simulator's `audit/views.rs`.
