# One call blocked the proxy, and it was ready with a dead server

- **Found by** a tester of 0.4.0.
- **Cause.** The EVM paused only at `JUMPDEST`, and a precompile cannot pause. The readiness probe read a cached balance.
- **Fix.** The EVM also pauses before each opcode with a dynamic cost. The six precompiles whose work is not small have a limit on their input. At those limits they took
  786 ms (MODEXP), 376 (BN254 pairs), 292 (BLAKE2F), 591 and 403 (G1 and G2 points) and 318 (BLS12-381 pairs), in one run on a loaded machine. The probe reads a random address.
- **The same kind.** Hashing without a jump never paused. Sixteen calls that the server executes could take every connection, and now have their own.
  A response of 128 MiB could have 64 million values, and may now have 8 million.
- **Rejected, not built.** A worker thread needs no limit, but browsers and bundlers would need a second mechanism, and Node's permission model forbids it.
- **Cost.** A call above a limit is `limit_exceeded`, although it took less than 30 s before. One precompile can still delay others by under a second at a time.
- **Tests.** `calls.test.ts`: "refuses an input ...", "checks the deadline ...", "serves other reads ...". `proxy.test.ts`: "reports a server that fails ...".
