# A lost registration that no answering peer holds

**Found by** a model reading the readiness predicate, and then shown in the simulator.

**Symptom.** A member registers a key, and loses its disk. Only one peer has that registration, and answers no poll. The member is
ready, until that peer's Open names the lost key. It then gets no share from that ceremony.

**Cause.** A node learns of a lost registration only from its peers' copies, which are in memory.

**First fix, for handoffs.** A receiver that started after the height at which registration begins waited for the head of the log to
move, if it or one answering member had a roster. Without that condition, every restart on a chain without rosters waited for up to 16
minutes. That left open a refresh, for which a member can register at any time, and a roster that only the member itself had.

**Fix.** A registration now has the same evidence as an endorsement: `q` members know of its position before it exists.

- A receiver stores its key, and sends the members the existing request for a registration, as an *invitation*. Each of them stores a key,
  and does the same. A receiver signs its registration once `q` members, with itself, have sent an invitation or a registration.
- An answer to a poll reports the position of the sender's newest key in `unvoted_position`. The key's file is the durable record, so
  neither a format nor a message changed.
- A restarted node needs `q` answers without that position, or its decision. While it is faulty itself, those include a correct
  holder of a key.
- No invitations are needed where the restarted node can tell from the log that a registration was possible: during the lead, and
  while the newest sharing is carried over. It then waits for the head to move. The former condition on rosters remains as a further
  reason to wait: a model testing the fix showed that members of fb28473, which report no keys, need it.
- An invitation may be followed by no Open. A member that has waited for such a head for `4 W` asks for a refresh. A joiner waits for
  the next Open.

| option | why not |
| --- | --- |
| Wait for the head to move after every start | That takes up to an epoch, or a refresh per start, of which an epoch allows two. |
| Endorsers refuse a registration that they did not get from its owner, or that it has revoked | A dishonest receiver could invalidate every draft (P8). |
| Derive the key from the share, or generate it one ceremony ahead | Whoever once read the disk would also get the next share. |
| Every holder of a key asks for a refresh after `4 W` | One dishonest invitation would spend a request of every correct member. |
| Invitations in carried-over epochs too | Built first. It adds a round on the links that are already too slow. Two tests with fixed seeds failed, although the rates did not differ: 11 of 30 seeds of `ceremonies_on_the_slowest_links_keep_finality_within_its_limit` against 10 of 30, and none of 200 overload seeds. |
| Only members send invitations | A restarted joiner was connected to two of four members, and never replaced its lost registration. |

An invitation could outlive its sender's disk, which needed [a further round](new-stale-invitation.md).

**Cost.** One more message between all pairs, and one message delay, before a requested refresh and before the early registration of a
handoff. That was not measured at 400 members. A member that starts while keys exist for the head is now unready until that
ceremony ends, not only until it opens. On a chain without rosters, a start in the first quarter of the lead waits for the Open.

**Tests.** Those in the simulator's `safety/lost_registrations.rs`.
