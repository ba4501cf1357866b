# One slow name blocked every endpoint

## Node.js

- **Found by** a model testing the clients.
- **Symptom.** The name server of one endpoint timed out. After a restart of the healthy relay, no `getLatest` succeeded for the remaining 60 s. A
  relayer recorded nothing for 120 s, and reported `rpc_failed`.
- **Cause.** Each connection queued a `dns.lookup`. libuv runs two at once, in order, and an abort removes none, so the queue grew without a bound.
- **Fix.** Concurrent lookups of a name are shared. Names whose last lookup timed out take turns on one thread.
- **Result.** In the same scripts, 72 of 72 calls succeeded, and the relayer's lag was at most 12 heights.
- **Tests.** `clients/typescript/test/lookup.test.ts`.
- **Cost.** A name that recovers waits for the lookups of the other failing names.
- **Two names.** Another tester made two names resolve in 4 s, and every call that needed a connection took that long. A lookup that is unanswered after 250 ms,
  beside others, now also runs `getent ahosts`, which asks the same resolver without a thread. That costs at most one child process per name at a time.
  Letting slow names take turns too was rejected, since two of 4 s would then exceed the request timeout.
- **Without `getent`,** as on macOS and Windows, that remained. The child is now Node.js itself, which runs `dns.lookup` with the same options, and without
  `NODE_OPTIONS`. With two names of 4 s and no `getent`, 11 calls took 0.75 to 1.15 s. It was run only on Linux. An application that embeds Node.js gets
  no child, because its executable would start the application again.
- **Rejected.** `dns.Resolver` needs no thread, but ignores `/etc/hosts` and the search domains, so it can give another address than the system
  does. Using a name's last addresses can send credentials to a reassigned one. Worker threads share libuv's pool.

## The Rust client

It first seemed safe, because `pelagic get` took 0.8 s in the same runs. The same model then called `get_latest` 80 times per second. The lookups filled
Tokio's 512 blocking threads, which the high-water mark needs too, and calls took up to 41.6 s. Each endpoint now shares its running lookup. The test is
`lookup_of_an_abandoned_request_is_shared_until_it_ends`. Validators have their own resolver threads.
