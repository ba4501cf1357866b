# Node.js abandoned a relay's only reachable address

- **Found by** a model reading the TypeScript client.
- **Symptom.** A name has two addresses, the second is unreachable, and the first takes over 250 ms to connect. Every request failed with `ETIMEDOUT`.
  The reproduction blocks the event loop during the handshake, because this machine cannot delay packets.
- **Cause.** Node.js closes each attempt but the last after 250 ms, instead of racing them.
- **Fix.** If that leaves no connection, the request is repeated once with 5 s per address. Nothing was sent, so a POST is safe too.
- **Rejected.** A longer timeout for every request, which delays each connection behind a silent first address.
- **Test.** "connects to a slow first address ...", in `clients/typescript/test/transport.test.ts`.
- **Cost.** 250 ms per new connection on such a path.
- **A gap.** A model testing the fix, with a real delay, showed that a silent last address gave no error in time. The repetition now also starts 2 s
  after the first abandoned attempt. Its test ends in "is silent". Behind a silent first address, a handshake of more than 2 s costs another 7 s.
