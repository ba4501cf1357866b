# A fork multiplied a height's traffic

**Found by** reading (about 29,000 messages per height at 400 members), after `forks` took 8 s on hosts that limit packets.

**Cause.** A fork made its height wide and public without a budget, and any view 2 added an election to every fork of the next hour.

**Fix.** A fork's steps use the standing collectors, and an incumbent replaces the election. [narrow-forks.md](../design/narrow-forks.md) has the numbers.
That exposed forks to dishonest sources, which [suspects](one-dishonest-source.md) then fixed.

**Tests.** `fork_costs.rs`. With wide forks, ten heights take 17,706 messages instead of 5,628, and with elections 11,654.
