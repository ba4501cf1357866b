# A relay served an epoch's document without its refresh or handoff

- **Found by** a model testing the fix of [bug 144](144-epoch-document-omits-refresh.md), on processes.
- **Symptom.** One of a relay's two honest upstreams was cut off from its peers. The relay kept answering 200 with only the genesis ceremony, while its own certificates named a refresh, and after the epoch had ended.
- **Cause.** The relay prefers the upstream that gave the last document, and checked only the members, which an outdated document has right.
- **Fix.** A document must list the `transcript_root` of the relay's last certificate in that epoch. No such certificate names the handoff, so for an ended epoch the relay also skips an upstream that is not live and reports a height below its end.
- **Rejected.** Asking only live upstreams: a retired member may be the only one with an old epoch. A 503 from each node that has not caught up: a recovering validator gets its committee through a relay whose upstreams may all be recovering.
- **Remainder.** A node's own document is as of its own final height, like its `/v1/status`.
- **Tests.** `epoch_document_without_the_ceremony_of_a_stored_certificate_is_not_forwarded` and `upstream_that_is_still_in_an_ended_epoch_does_not_supply_its_document`.
