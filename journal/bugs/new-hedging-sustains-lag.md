# The hedging delay of a backlog sustained a lag

**Found by** the seed comparison of [a fix](new-tripled-timeout-delays-forks.md), of which this is a regression.

**Symptom.** Three of four members restart on links of about 120 kbit/s, with 2% loss, a round trip of 200 ms and no datagrams. In 1 to 2% of the runs, they were over three heights behind at least every 4 s, for 120 s.

**Cause.** The traces showed no full link: it carried 77% of its capacity, and heights took about 1.5 s. The lag lasted, because a short queue counts as an overload. In a lag, collectors wait
three hedging delays, since the leader may have several heights queued. Here it had none. So each height whose leader was down, or had lost a segment, waited 360 ms or more.
Its view then expired, and the timeouts and repeated votes kept the queue. The tripled view timeout had hidden that.

**Fix.** The longer delay applies only to a height that opens while two lower ones have no outcome (C9).

Each option is alone unless stated, and applies in a lag. The runs use the model arithmetic.

| option | not drained in 120 s | mean drain | 16 members at 20 ms, 16 seeds |
| --- | --- | --- | --- |
| before | 11 of 600 | 30 s | 17 s |
| before, without ceremonies | 0 of 400 | 24 s | |
| the tripled view timeout, which delays forks | 1 of 400 | 23 s | |
| no repeated vote; a lost datagram would then start a view | 4 of 400 | 26 s | |
| doubled retry delays | 6 of 400 | 29 s | |
| no return of the previous leader within 6 heights | 7 of 400 | 30 s | |
| a stream's backlog rate for 9 s instead of 3 | 5 of 400 | 29 s | |
| an eighth of that rate, which is one segment in 46 s | 0 of 400 | 27 s | |
| a heartbeat every 4 s | 2 of 400 | 25 s | |
| a lag that ends with its backlog | 0 of 600 | 25 s | 21 s |
| never a longer hedging delay | 2 of 600 | 21 s | 16 s |
| a longer one behind one height without an outcome | 4 of 600 | 26 s | 18 s |
| **behind two** | 4 of 2,400 | 23 s | 16 s |
| that, and a heartbeat every 4 s | 0 of 600 | 18 s | 15 s |

Without the longer delay, a leader with a busy processor would cause second bitmaps in a burst. Rarer heartbeats help only tiny committees, whose statuses
are 5% of the traffic. With 400 members they would send four times as many polls at once after a restart, so they were not adopted.

**Test.** `collector_hedges_later_in_a_backlog`. It opened one height, and expected the longer delay there. It now opens three, and expects either delay.

**Cost.** Overload seeds 0 to 299 pass before and after this fix and [the deferral of early messages](new-messages-above-window-dropped.md).

| | handoffs | carry-overs | late heights | heights with variants | view changes |
| --- | --- | --- | --- | --- | --- |
| before | 601 | 24 | 1,550 | 331 | 7 |
| after | 602 | 22 | 1,547 | 371 | 17 |

Overload seeds 0 to 1,999 pass with both. With 49 processes on 4 cores and a tmpfs, a burst of 30 blocks took 871 to 1,114 ms at 68c4377,
and 760 to 889 ms at c46e9f7. That is three alternating runs each, on a busy machine, and none had a variant.
