# A lagging upstream made a relay unready, or hid a document

**Found by** a model testing the clients and the relay.

**How it showed.** In a stall, a relay reported `upstreams_lost` although its upstream had caught up. One upstream's
`unknown_epoch` gave a 503 while another needed 900 ms for the document.

**Cause.** The stream starts above the relay's height, so it never showed that the upstream had reached it. A denial cut the
other requests to 750 ms.

**Fix.** The relay asks a lagging upstream for its latest height every second. A denial ends no other request. Since a fetch
can now take longer, each path has its own lock, and four fetches run at once. A cached document is checked again for each
request, and a corrupt first record of an epoch no longer skips that check.

**Tests.** `lagging_upstream_becomes_live_when_it_catches_up_in_a_stall`,
`denial_of_a_lagging_upstream_does_not_hide_a_slow_epoch_document`, `slow_epoch_document_delays_no_other` and
`checks_an_epoch_document_although_the_first_record_of_its_epoch_is_corrupt`.

**Cost.** `unknown_epoch` takes 2 s while a connected upstream is silent.
