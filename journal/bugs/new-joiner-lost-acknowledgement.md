# A rolled-back joiner was ready without an acknowledged sub-share

**Found by** a model testing the recovery, on real processes.

**Symptom.** A joiner applied the Open before most members, acknowledged one dealing, and was rolled back. It was ready throughout the
ceremony, and got no share. One further disk loss then left two holders of four, and the chain stopped at the handoff height.

**Cause.** S15 required answers only from the committees of which the node is a member. So a joiner took any head for settled.

**Fix.** It needs `q` answers of each open epoch without a vote at its head.

**Test.** `joiner_awaits_the_ceremony_of_an_open_that_it_may_have_applied`.
