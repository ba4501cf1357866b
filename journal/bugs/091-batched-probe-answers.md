# Members that batched their probe answers forced a carry-over

**Found by.** A model testing dishonest members.

**Symptom.** 11 of 34 members delivered their packets together every 4 s. The others braked on idle links, and the epoch
carried over.

**Cause.** The median ran over the 21 answers that arrived last, and a peer chooses when it answers.

**Fix.** It runs over the 21 answered probes that were sent last. The transport accepts one sample per turn of its
sweep, for a probe from no later than that turn. So neither waiting for a repeated probe, nor a forged timestamp, nor a
reconnection moves or adds one.

A median over a fixed period was rejected by calculation: 133 members can still fill half of all periods. A low quantile
resists that, but notices a real queue about three times later.

**Test.** `answers_that_were_held_do_not_displace_those_to_later_probes` and
`neither_a_repeated_probe_nor_a_reconnection_gives_a_peer_a_sample_outside_its_turn`. The real handoff takes 11.8 s, as
it does without the attack.

**Cost.** A lost probe costs that peer its sample of the cycle.
