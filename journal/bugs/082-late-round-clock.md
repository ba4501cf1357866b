# A late round clock stalled finality, with every adapter ready

- **Found by** a model testing the connectors.
- **Symptom.** Two of four adapters had a clock that started one slot late. After a missed slot, one block had two rounds, and nothing reported the stall.
- **Cause.** The adapter accepted a certified round that was its parent's plus 1. Every late clock gives that while rounds are consecutive.
- **Fix.** It then checks the first block of those consecutive rounds, whose round can only have come from its timestamp. The round minus the height
  never falls, so an exponential search finds that block. No history can tell apart clocks that agree on it, and that block may be pruned or not
  backfilled. Refusing to submit would then stall correct adapters, so a block that waits for 30 s raises `finality_stalled`.
- **Also fixed.** `round_drift` froze the height gauges, and raised the poll interval to 500 ms.
- **Tests.** "submits nothing with a clock that is ... late" and "reports a block that stays uncertified ...", in `ethereum/test/block-submitter.test.ts`.
- **Cost.** After a start, at most about `2 log2(k)` certificate requests for `k` consecutive rounds.
