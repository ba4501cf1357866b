# A member with UDP but no TCP stayed ready

**Found by** a model testing the margin.

**Symptom.** A member's TCP was blocked. It was ready for 65 s, although it could take part in no ceremony and repair nothing.

**Cause.** Agreement uses datagrams, so the idle Certification streams counted as connected until their keepalive.

**Fix.** Each answer offsets three heartbeats. Once over 16 are left, the node reports `no_quorum`. Fewer would raise false alarms,
since each goes to a random peer, of which a third may be down. Probing the Certification streams was rejected: closing them would also end its votes.

At first any Background message reset the count. A model testing that put two of seven members behind one firewall, and they stayed ready for 69 s.

**Limits.** A third of the members behind one firewall answer each other often enough. The peers' margins count such a member, which still holds its share, for up to a minute.

**Tests.** `member_with_datagrams_but_no_streams_is_not_ready` and `streams_are_silent_if_one_peer_answers_but_not_if_a_quorum_does`.

**Cost.** None.
