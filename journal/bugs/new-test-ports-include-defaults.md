# A test's random ports included the product's defaults

**Symptom.** `docs/bridges.md`'s examples failed once with `EADDRINUSE 127.0.0.1:7404`, in a private network namespace.

**Cause.** The source chain's devnet drew one of 80 blocks of 100 ports. One holds the relayer's default port, and another anvil's, so a run failed with probability near 1/40.

**Fix.** `findFreePorts` skips the blocks of the default ports.
