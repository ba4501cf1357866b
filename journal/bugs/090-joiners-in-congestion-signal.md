# A slow member and a slow joiner controlled everyone's congestion signal

**Found by.** A model testing dishonest members.

**Symptom.** With 4 members, 60 of 60 heights took 2.5 s behind a slow leader, or the epoch carried over at the minimum
rate.

**Cause.** The median and the other order statistics rest on at most `f` faults in one committee, but ran over all
admitted peers. Two of four were then the upper median.

**Fix.** Only members of the certifying committee count. Other peers keep their base round trip and their
responsiveness.

The same tester showed by a model that peers which never answer made the samples of the quorum expire, so that 11 others
could fake its delay. A sample's lifetime now follows the number of admitted peers.

**Test.** `slow_member_and_slow_joiner_raise_no_delay` and
`peers_that_never_answer_do_not_expire_the_samples_of_the_quorum`. With real processes, the highest latency is 0.12 s,
and the handoff takes 0.4 s.

**Cost.** None.
