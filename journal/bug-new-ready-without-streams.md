# A member with UDP but no TCP stayed ready

**Found by** a model testing the margin.

**Symptom.** A member's TCP was blocked. It was ready for 65 s, although it could take part in no ceremony and repair nothing.

**Cause.** Agreement uses datagrams, so the idle Certification streams counted as connected until their keepalive.

**Fix.** After 16 heartbeats without a Background message from any admitted peer, the node reports `no_quorum`. Fewer would raise false alarms,
since each goes to a random peer, of which a third may be down. Probing the Certification streams was rejected: closing them would also end its votes.

**Test.** `member_with_datagrams_but_no_streams_is_not_ready`.

**Cost.** None.
