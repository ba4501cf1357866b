# The Rust client prints a quoted password (open)

**Found by** a model testing the fixes of the clients and connectors.

**Symptom.** `pelagic get` and a relay's log show a password that the server's JSON error quotes.

**Cause.** `endpoint.rs` does not redact the server's message.

No fix was attempted, and it has no test yet.
