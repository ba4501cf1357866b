# nginx waited 10 s for a hung relay

**Found by** a model testing the clients and the relay.

**How it showed.** With one of two relays paused, every second `pelagic get HEIGHT` failed at its timeout of 5 s.

**Cause.** `proxy_read_timeout` was 10 s.

**Fix.** It is 1 s for what a relay answers from its storage, 3 s for streams, whose heartbeats come every 2 s, and 4 s for
proxied documents. A 500 fails over too.

**Tests.** `leaves_a_hung_or_failing_relay_within_the_timeout_of_a_client`.

**Cost.** A sole relay that needs longer gives a 503.
