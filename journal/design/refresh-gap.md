# The gap between refreshes

**Problem.** With the default `W` of 120 s, three members' successive disk losses took 8, 467 and 952 s to repair. The gap between an epoch's
refreshes doubled from `4 W`, whoever had asked. A simulation then showed two more waits: one absent member delayed even the first repair by `W` for its
registration, and by 60 s for its report of a share.

| change | effect in the simulator, 7 members |
| --- | --- |
| none | 8 s, and then over 60 s; with an absent member, over 60 s at once |
| a constant gap of 15 s | 8, 12, 17 and 16 s |
| a refresh waits 10 s for registrations, and then only for the shares of those that registered | with an absent member, 14, 16, 18 and 16 s |

Larger committees, one run each with the model arithmetic, which takes no time, and 5 ms links: 100 members took 23 to 27 s per loss, and 41 to 47 s
with an absent member. Two losses among 400 took 27 and 33 s. 400 with an absent member was not run.

**The trade.** A dishonest request looks like an honest one. So any rule that repairs each member's first loss at once lets `f` members cause `f`
refreshes. The limit of two per member and epoch remains: at most 266 per epoch of 400 members, where the gap allowed about 13. Each waits for the preceding
one and for a final height. A shared budget would bound that lower, but `f` members could spend it before an honest loss.

A longer gap for a member's second request was rejected: it halves the bound, but delays a host whose copy took its share.

**Not changed.** No refresh runs from the lead to the next epoch. A member that registers and then withholds its acknowledgements still costs `W`.
