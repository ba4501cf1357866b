# A short queue sustains a backlog (open)

**Found by** a tester on processes: 11 of 16 members in three regions, at 100 ms rounds and 0.2% loss. The usual load filled the busiest uplink to 60%, and each uplink queued 150 ms. The chain submitted 15 s of blocks.
After 90 s, finality was 2, 4, 24 and 28 s behind in four runs on this version's builds, and 15 s on 40b342d6. The backlog drains in 20 s with a queue of 2 s, in 15 s at 40%, and in 2 s without a limit.

**Cause,** a guess. A queue below `max_round_trip` never saturates a member (C10), so three collectors per step keep overflowing it.

**No fix was tried, and it has no test.** With the same settings, eight seeds of the simulator drained in 8 to 16 s.
