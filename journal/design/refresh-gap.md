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

## Repeated requests

[Bug 145](../bugs/145-slow-share-replacement.md) asked for a share within 60 s after any loss, and for far fewer forced refreshes. Refreshes cannot give both: one dishonest member that claims a loss each minute
would cause 360 in an epoch of 6 hours. The counts below are computed for 400 members and that epoch.

| rule | a loss waits | forced by `f` members |
| --- | --- | --- |
| 0.4.0: two requests per member | the third: up to 6 hours | 266 |
| One shared budget, and then a gap that doubles up to 10 minutes | any: 10 minutes, once one host has been crash-looping without a disk | about 50 |
| A gap that doubles with the member's own requests | the fourth: 1 minute | over 600, since each of the `f` has its own short gaps |
| **The first request is free; the next two share a budget of 24; all others wait 15 minutes** | the fourth: 15 minutes; the second too, if 12 members are dishonest | **181** |

133 of those are first requests, which no rule can refuse without delaying an honest first loss. One member spends at most two of the budget.

## A loss after the seal

**Tried: a refresh beside the sealed handoff.** The next committee may refresh its sharing before its first height, which is one condition less in R1. With four simulated members, that refresh ended, and the member
still had `MissingShare { epoch: 0 }` after 60 s. It gets the next epoch's share, which it would get seconds after the boundary anyway, and nothing to sign with until then. So it was removed again.

The member needs a share of the *current* epoch's sharing.

| option | obstacle |
| --- | --- |
| Decide that refresh after the seal, in either log | Erasure and the floor order sharings by their ceremony. The refresh would be the later one, so its first final height would erase the next epoch's shares. Every stored share's name has that order. |
| Hold back the seal, and let a refresh abandon the handoff | The handoff needs 7.5 of the lead's 15 windows, so this only halves the time. The next committee would be known minutes before the boundary instead of half an hour. |
| Repair the one share, without a new sharing | Not built. It is new cryptography on live shares. |

The last one would also end the trade-off above, since it needs no log entry and no ceremony. The member picks `q` helpers, and sends each their signed ephemeral keys. Each answers with its share times its Lagrange
coefficient at the member's index, plus masks that it derives pairwise from those keys and the hash of that list, and that cancel in the sum. The public sharing verifies the result. Still to design: commitments
to the masks and a proof of each pairwise key, by which the member identifies a helper that spoils the sum; and a limit on requests, each of which costs a helper `q` key exchanges.
