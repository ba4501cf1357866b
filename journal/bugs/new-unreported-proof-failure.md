# Failing proofs raised no problem

- **Found by** a model testing the clients.
- **Symptom.** With an empty account and a long `--min-interval-ms`, every proof got 503, while the relayer was ready and logged nothing.
- **Cause.** Only repeated tasks raised problems.
- **Fix.** A proof's failure on the destination chain is a problem until another proof succeeds, or for two minutes, which outlasts the alert's delay.
- **Test.** "reports a failed proof until another one succeeds", in `ethereum/test/relayer.test.ts`.
- **Cost.** One failed proof can make the relayer unready for two minutes.
