# A member that was catching up dropped the backlog that its peers repeated

**Found by** a model that tested restarts under jitter, as the [rest of another bug](new-reconnection-omits-backlog.md).

**Symptom.** Five of seven members had round trips of 40 to 240 ms, and one restarted within a burst of 16 blocks. About one such burst in 18 took over 2 s, and up to 6 s.

**Causes,** from the traces.

1. The crash lost the unsynced history, so the member started more than 32 heights below the burst. Its peers repeated their outcomes and signatures
   when it connected, and it dropped them as outside its window. Each height then waited 0.65 s for its own retry, since jitter disables joint retries (C10).
   Any member that returns after 16 s or more has the same gap. Messages beyond the control log were kept, but only 8 per peer, which is less than a backlog.
2. It asked both crashed members in turn for the history. It preferred peers that answer probes only once `q - 1` did, which here is all of them.

**Fix.**

1. A validator keeps each peer's newest 32 messages beyond its window or log, and handles them when their position opens (C14).
2. It prefers the responsive peers once there are `f + 1` (B5). Every fifth attempt still considers all.

| simulated restarts, with the model arithmetic | above 2 s | p99 | longest |
| --- | --- | --- | --- |
| before | 46 of 800 | 4.20 s | 5.3 s |
| 1 | 4 of 1,600 | 1.73 s | 2.3 s |
| 1, with 64 messages | 4 of 1,600 | 1.73 s | 2.2 s |
| 1, with joint retries under jitter, which had been the first suspect | 4 of 1,600 | 1.72 s | 2.3 s |
| 1, with [the shorter hedging delay](new-hedging-sustains-lag.md) | 5 of 4,800 | 1.60 s | 2.4 s |
| **that, and 2** | 0 of 4,800 | 1.59 s | 2.0 s |

**Test.** `restart_within_a_burst_drains_within_the_latency_limit_under_jitter`, `returning_member_keeps_the_messages_above_its_window`
and `prefers_the_responsive_peers_once_they_include_a_correct_one`.

**Cost.** A dishonest member can occupy 32 messages of up to 8 KiB instead of 8, so 133 of them 35 MB.
