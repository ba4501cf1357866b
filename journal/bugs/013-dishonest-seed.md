# A dishonest seed cut the Background lane between two correct validators

**Found by.** A model testing dishonest members.

**Symptom.** A seed forwarded the handshake to a correct member, and discarded everything after it. The victim could not
fetch its bundle, so finality stopped; or three handoffs in a row carried over.

**Cause.** A seed is dialed without an expected key, and the newest connection replaced the direct one on both sides.
The forwarder's kernel acknowledged all data, and nothing else tested the connection.

**Fix.** Rules T9 and T10 of `docs/transport.md`.

- A connection through a seed replaces no direct one. If the peer is listed elsewhere, that address is dialed first, and again for as long as the seed's connection is in use.
- The seed gets no last handshake message if the listed address answers. It could otherwise deliver that message later, and replace the direct connection on the peer's side.
- A guest has no listed address, so seeds that answer with its key take turns of at least 10 s.
- A Background connection on which no authenticated record follows a message is probed, and then closed. That also covers a proxy that stops forwarding.

Refusing every seed whose address is not the listed one was rejected: a node that knows only the genesis addresses
reaches a member that has moved in exactly that way. The probe alone is not enough either, since a forwarder can delay
each record to just within its timeout.

**Test.** `seed_that_forwards_only_the_handshake_cuts_off_no_admitted_peer`,
`background_connection_is_closed_only_if_its_peer_answers_no_probe`, and two tests of the peer table. With real
processes, finality resumed after 0.37 s and no handoff carried over.

**Cost.** One probe and one answer after a Background message without a reply. The Background connection to a process
that is paused for over 30 s is opened again.

A seed that forwards records in only one direction does not evade the fix: finality resumed after 2.84 and 0.68 s, for the two
directions. The listed address replaces that connection, and otherwise the side that receives nothing closes it (T10).
