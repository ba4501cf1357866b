# An HTTP/1.0 cache kept a truncated range

**Found by** a model testing the clients and the relay.

**How it showed.** With one corrupt record, nginx with its default protocol cached 699 of 1,000 certificates as `immutable`.

**Cause.** The server aborts the connection at a corrupt record. In HTTP/1.0, that is the normal end of a body without a
length.

**Fix.** For HTTP/1.0, the server measures the body first, and sends its length, or a 503.

**Tests.** `range_over_http_1_0_has_a_length_or_fails`.

**Cost.** Such a range is encoded twice if its pages are not cached.
