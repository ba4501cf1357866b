# A silent first address hid the second from the Rust client

- **Found by** a model reading the client.
- **Symptom.** If the first of a name's two IPv4 addresses dropped packets, every request timed out. Relays use the same client.
- **Cause.** hyper races the two address families, but tries the addresses of one in sequence, without a timeout.
- **Fix.** The client starts the next attempt after 250 ms or a failure, keeps the earlier ones, and takes the first connection.
- **Rejected.** hyper's `set_connect_timeout`: it divides one timeout among the addresses, and abandons a slow one (`bug-new-slow-address-abandoned.md`).
- **Tests.** `silent_or_refusing_address_does_not_hide_the_next`, which fails if the attempts are sequential, and `slow_address_is_not_abandoned_for_a_silent_one`.
- **Cost.** 250 ms per silent address and new connection. A path with a longer round trip opens extra sockets during the handshake.
