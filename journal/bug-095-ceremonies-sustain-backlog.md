# Ceremonies that cannot finish sustain a backlog

**Found by.** The seed search; a model testing the transport reproduced it with real processes.

**Symptom.** Four members, one of them down, have no UDP and links of about 120 kbit/s. With the fixes of bugs 89 to 93
and 98, real p99 is still 4.1 s, and 507 of 600 simulated heights are late.

**Cause.** A completion of 19 kB leaves at once and fills the link for 1.3 s. The minimum rate of 2 kB/s sends the next
one before that backlog has drained.

**Still open.** A lower minimum rate cut the late heights to a third, but no ceremony finished any more, so it was not
adopted. Pacing within a response was not built: it needs requests for byte ranges, or a sender whose rate the timeouts
know. `ceremonies_on_the_slowest_links_keep_finality_within_its_limit` is expected to fail.

Of this class's 145 overload seeds below 6,000, one failed the drain check before the fixes of bugs 89 to 99, and three
do now (44, 582 and 2298). That sample is too small to compare. Late heights per passing seed fell from 13.3 to 10.8, and
carry-overs rose from 0.37 to 0.46.
