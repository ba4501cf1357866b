# A watch ended with a false `too_old`, or crashed

**Found by** a model testing the clients and the relay, and a model testing with public bug reports. A later tester showed
the first in Rust too.

**How it showed.** A slow consumer of a backlog got `too_old` after an outage of 300 ms, while the chain was current. On
Node.js 24.18.0, a relay's restart killed an application whose stream was paused.

**Cause.** After one failed request, both clients judged the certificate that they held, which had expired while the consumer
worked. The `fetch` of that Node.js asserts that a response is not paused when its connection closes.

**Fix.** A failed page leads to a query for the latest height. Failures count as `too_old` only once the consumer has waited
the maximum age or the request timeout, whichever is less. `unknown_path` ends a TypeScript watch only before its first
height. In Node.js the client uses `node:http` (`bug-033-nested-gzip.md`).

**Tests.** "continues a slow caller's backlog after a short outage", `short_outage_is_not_too_old_for_a_slow_caller`, and
"reuses one connection, without the global fetch". The suites do not run Node.js 24.18.0.
