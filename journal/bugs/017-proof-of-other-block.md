# A proof request confirmed a block that the contract did not hold

- **Found by** a model testing the connectors.
- **Symptom.** With a new `--anchor` and the former `--light-client`, a proof request got 200 with the new chain's hash, while the contract held
  the former chain's. The relayer was ready, since the contract's height was above the chain's.
- **Cause.** The relayer read only `isCertified(height)`, and noticed another anchor only when it sent an update.
- **Fix.** It compares `blockHashes(height)` with the certificate. It also has the contract verify one certificate, whether or not an update is due.
  Either failure is `anchor_mismatch`.
- **Tests.** "reports another anchor's light client ..." and "confirms no proof ...", in `ethereum/test/relayer.test.ts`.
- **Cost.** One `eth_call` per start, and one per request for a recorded height.
