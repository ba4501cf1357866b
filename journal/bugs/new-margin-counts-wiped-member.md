# The margin counted a member that had just restarted without its data

**Found by** a model testing the operator's procedures, in 5 of 8 restarts of real processes. Another found the joiner's case.

**Symptom.** For tens of milliseconds after a wiped member reconnected, its peers' `share_holder_margin` was one too high. A deletion on that answer lost the group key of four
members. On a ready joiner it lasted up to 763 ms.

**Cause.** The transport counted the peer from its handshake on, and the protocol still held the former process's inventory. The node also read the transport's state after the protocol's.

**Fix.** A connection makes the peer's inventory stale, and the margin omits it until the next one. For a node outside the certifying committee, that includes Background
connections, which its margin accepts. A heartbeat polls such a peer, since a reported loss of messages brings no inventory. The node now reads the transport's state first.

**Other readers of the inventory** are unchanged. Retirement needs `q` claims, of which `f` may be false. The rest choose download sources, the time at which a sharing signs, a deferral or
an upgrade, or what to fetch again. A wiped member counts as faulty in each, so its former claim does no more than a dishonest one.

**Cost.** The margin can omit a healthy peer until that poll, which each peer gets at most every 15 s. A non-member's margin can so be too low after a ceremony opens its Background
connections. That was not measured at 400 members.

**Test.** `margin_counts_a_reconnected_member_only_after_its_next_inventory` fails without the fix. The joiner's case and the order of the two reads were checked only with the finders' scripts.
