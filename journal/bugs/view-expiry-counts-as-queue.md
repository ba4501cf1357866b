# Consecutive forks kept a lagging member from replacing its source

**Found by** `burst_of_forks_drains_while_views_have_a_proposer`. One member published heights up to 2.2 s after the others.

**Cause.** In a lag, each outcome that took over `2 R` restarts the timers of the lowest height (C7). A fork's timeout quorum took 620 ms, since most signers first wait `vote_timeout`. With a fork in each
round, a member whose sources sent no final certificate therefore never timed out. It caught up only by its polls, and so stayed in the lag.

**Fix.** A timeout quorum shows a queue only after `2 R + vote_timeout`.

**Wrong guess.** That member was its own first source, with a lease that the others' full tables had refused, and it sent itself notices. Without those, the slowest height took 3.3 s instead of 2.3.

**Measured** in the model build: 2 of 48 runs failed before, and none after. On the test's own seed, the slowest height took 2,296 ms before, and 1,636 after.

**Tests.** That one, and `expiry_of_a_view_is_no_queue`.
