# 149: One burst made finality fall behind for good

- **Found by** a model that tested the pipeline of 0.4.0 on processes.
- **Symptom.** At rounds of 5 ms on perfect links, or with 33 of 49 members under jitter and 1% loss, finality stayed 8 s or more behind after one burst.
- **Cause at short rounds.** The receiver drops a peer's datagrams above about 1,700 messages per second, and the sender ignored that. The simulator had no such limit.
- **Cause under jitter.** Jitter counted as an overload, which saturated a deep backlog and kept the lag from ever ending. A lag has fewer collectors, so each loss cost a repair, and a lost
  vote quorum blocked the heights above it.
- **Fix.** The sender delays datagrams to the receiver's rate, and the receiver tolerates 2 s more of a burst; the simulator uses the same `DatagramLimiter`. Two rules are deleted: a lag ends with its
  backlog, and only a long queue saturates it. The jitter also needs the repair of [150](150-repair-one-height-at-a-time.md).
- **Cost.** At eight times a link's capacity, the throughput falls by a fifth in more seeds. A dishonest peer's burst of datagrams may be five times as long. [The design](../design/repair-by-runs.md) has the figures.
- **Tests.** `delays_a_burst_so_that_even_a_paused_peer_drops_none_of_it` and `burst_drains_under_jitter_and_loss`. The first was not run without the fix. The scenario of the second
  did not drain without it, and the test still fails on one other seed in nine. `burst_at_5_ms_rounds_…` is ignored, since it takes minutes; a burst of 300 blocks did not show the bug.
