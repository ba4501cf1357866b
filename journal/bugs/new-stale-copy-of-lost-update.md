# The copy of a lost update made an orphan the head

- **Found by** [the review](../reviews/0.5-connectors.md) of [the fix that added the copy](new-update-after-broken-connection.md).
- **Symptom.** An update to an uncertified block was lost, and another block of that height became final. When the node was reachable again, `follow` made the orphan its head, without any call of the consensus client.
- **Cause.** The copy was sent unchecked, however old it was. It could also move a head back that had advanced meanwhile.
- **Fix.** The copy passes the checks of a new update. It is left out if it fails them, or if the node lacks its head or has a higher one. The next update still arrives after the original.
- **Tests.** `finalizer.test.ts`: "does not repeat a lost update whose head ...".
