# The TypeScript client used a connection that the server had closed

- **Found by** a model testing the clients.
- **Symptom.** After 30 s of synchronous work, a call failed, or said `not_final` beside a stale endpoint.
- **Cause.** While the event loop is blocked, Node.js's pool sees neither its idle timer nor the server's close. The Rust pool checks the idle time at checkout.
- **Fix.** A request other than a `POST` is repeated if a reused connection fails before the response. The connectors already repeat theirs.
- **Test.** "repeats a request whose pooled connection the server has closed".
- **Cost.** None.
