# Busy hosts took each other for distant

**Found by** overload seeds 10508, 8000088 and 8001846, in which 4 to 14% of the heights took over 2 s. Each restarts all members on processors at 75%, 20 ms apart.

**Trace** of 10508. After the restart, the shortest round trip is 25.7 ms, since both processors add to it. That exceeds `R / 10`, so each member is a region of its own, becomes a collector, and is needed by itself.
A height of seven members then takes about 80 signatures, against 40 in a lag, which has fewer targets. So finality alternates between a lag and its end for as long as the run lasts.

**Options.** The last two columns count the seeds with over 1% late heights after such a restart, with exactly a quorum and 2% loss.

| a peer is distant above | 10508 | of 40, with 4 members | of 16, with 10 |
| --- | --- | --- | --- |
| `R / 10` | fails | 14 | 9 |
| never, as a control | passes | 7 | 4 |
| `R / 10` plus the shared delay, up to `R / 5` | fails | 7 | 5 |
| **`R / 10` plus the median delay, up to `R / 5`** | passes | 7 | 4 |

Without the bound, a queue would merge real regions. With it, only peers 25 to 50 ms away are affected, and a dishonest third that forms the median gains no more.

**Cost.** Behind a queue, such a site may lose its own collector, which adds that round trip to a step.

**Still open.** The remaining failures have another cause, as the control shows. Seed 8000145 restarts 11 of 16 members on links whose packet rate is 75% used, with 2% loss. Its lag falls from 15 s to 2 to 3 s and stays there,
while ceremonies and repairs take the spare packets: the known issue "The slowest links". Seed 8001716 passes now, perhaps only because its schedule has changed; it was not traced.

**Test.** `members_on_busy_processors_share_their_collectors`.
