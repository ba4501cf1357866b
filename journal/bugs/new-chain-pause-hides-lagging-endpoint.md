# A pause of the chain hid a lagging endpoint

**Found by** a tester of 0.4.0. After a pause of 8 s without skipped rounds, both clients stayed for 45 s on an endpoint at half the chain's pace, and were 22 s late.

**Cause.** The round interval was the elapsed time divided by the rounds since the first check. A pause, or any slow period, inflated it, and it then excused the endpoint.

**Fix.** The estimate starts again from zero after a silence beyond the timeout, and when rounds arrive 750 ms earlier than it predicts.
The shortest interval ever seen was no option: one burst of a catch-up would cause a check every 750 ms for good.

**Cost.** Checks double their distance, so each restart costs about seven of them.

**Limit.** If the chain speeds up at the moment at which its endpoint stops following that, no arrival shows it. The check that comes every 45 s does.

**Tests.** "pause or slow period of the chain does not hide a lag", in both clients.
