# An aborted TypeScript `watch` kept its streams open

- **Found by** a model testing the clients.
- **Symptom.** After an abort between two calls of `next()`, 10 of 10 streams were still subscribed after 30 s, and the process did not exit.
- **Cause.** Only a running generator looked at the signal. One that is suspended at `yield` never reaches its `finally`.
- **Fix.** `watch` closes its streams from an abort listener. Rust's watcher has no signal, and closes them when it is dropped.
- **Test.** "closes the stream's connection on abort between two items", which timed out without the fix.
- **Cost.** None.
