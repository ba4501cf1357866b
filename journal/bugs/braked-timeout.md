# A timeout that outlasted the brake

**Found by** seed 307 with `--resize`: a member lacked a seal two minutes after all faults had ended, and asked nobody for it.

**Cause.** Under the brake, a download's timeout expects 125 bytes per second from its source. For a seal with its report that is 75 s, and four times that after earlier
timeouts. The value was fixed when the attempt started. This attempt had even asked nobody, since its peers were banned; a lost request has the same effect.

**Wrong guess.** Only first attempts left in the trace, so a stale verification backlog seemed to fill the half of the window that retries may use.

**Fix.** Each pass limits what remains of a timeout to four times the one that a new attempt would get, or 60 s. Without that minimum,
the overload seed 1733 requested 11% more dealings on a full link, and violated P6.

**Test.** `timeout_that_began_under_the_brake_ends_soon_after_it`.
