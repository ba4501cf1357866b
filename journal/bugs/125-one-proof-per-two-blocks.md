# The relayer proved one height per two blocks

- **Symptom.** Ten concurrent proof requests took 19 or 20 destination blocks.
- **Cause.** Each transaction had one certificate, and proofs alternated with updates.
- **Fix.** All waiting heights share the next transaction. The ten requests take 2 blocks.
- **Options.** A batch function would be missing from every deployed light client, which has no upgrade. Several pending nonces would end the
  sender's rule that no transaction waits behind a stuck one. So a batch is creation code that calls `submitCertificate` and leaves no contract.
  Creation costs 32,000 gas and the code's calldata, and each further height saves 21,000.
- **Test.** "proves all heights that wait for a pending transaction in the next one".
