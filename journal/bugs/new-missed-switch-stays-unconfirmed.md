# A member that missed the switch stayed in `upgrade_unconfirmed`

**Found by** a model testing the operator's tools, on real processes.

**Symptom.** A member was down during an upgrade, and while all peers that it knew retired. With the new binary it exited after 30 s at
every start, although the current members dialed it.

**Cause.** While it awaited the certificate that permits the conversion, it only dialed its seeds and its last stored committee.

**Fix.** It also answers handshakes, in which a dialer with a higher wire version announces its certificate. That is verified as before.

**Test.** `unknown_peer_that_dials_confirms_the_switch_before_the_conversion`.

**Cost.** None.
