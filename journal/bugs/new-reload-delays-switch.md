# A reload's slow sync delayed an announced switch

- **Found by** a model testing [the sync of `upgrade_binary`](new-upgrade-binary-not-synced.md), which had caused it.
- **Symptom.** One of exactly `q` prepared members reloaded again, and that sync took 40 s. The others switched, and finality stalled for 35.6 s, in 2 of 2 runs.
- **Cause.** The task that decides the switch awaited the reload, while the node still announced its height.
- **Fix.** A reload runs in its own task, and the previous settings apply until it ends.
- **Test.** `unfinished_reload_does_not_delay_the_announced_switch`, which failed without the fix. In the finder's script, the slowest height now takes 240 ms.
- **Cost.** A reload that postpones an upgrade must end before that height is final. The next binary syncs the same files at its start, so a disk that stays slow still delays that.
