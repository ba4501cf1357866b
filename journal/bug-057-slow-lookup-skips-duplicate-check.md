# A slow name lookup skipped the check for a duplicate

**Found by.** A model testing the transport.

**Symptom.** With a lookup of 0.7 s, a second process with a member's identity dialed its peers, caused a refresh and
took the new share. It exited only after 11 s.

**Cause.** The 600 ms for which the check delays dialing included the lookup, and their expiry ended the check.

**Fix.** The lookup precedes the 600 ms, and its result is kept between checks. Three attempts to connect start 150 ms
apart, so one lost SYN does not use up that time. After it, peers may be dialed, but the check continues.

**Test.** `duplicate_dials_no_peer_while_its_listed_name_resolves`. The real duplicate now exits with 4 after 0.76 s,
before it recovers.

**Cost.** A node dials no peer until the lookup of its own name has succeeded or failed.
