# A padded epoch document made the next tier of relays answer 503

- **Found by** a model testing the clients, on 0.4.0.
- **Cause.** A relay accepted a document at the size limit from a lying upstream, and added `members_verified`. The tier below refused the result.
- **Fix.** A relay accepts an epoch or member document only if its own encoding, with that field, is within the limit. Every tier computes the same size, so none refuses what another has forwarded.
- **Test.** `epoch_document_that_the_next_tier_would_refuse_is_not_forwarded`.
