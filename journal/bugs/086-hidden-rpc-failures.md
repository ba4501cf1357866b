# The relayer hid an RPC outage, and did not repeat a request with an empty result

- **Found by** a model testing the connectors.
- **Symptom.** With a transaction pending, `/readyz` was 200 for 59 s after the endpoint died. One result `"0x"` failed a proof request at once, for a
  nonce with `internal_error`.
- **Cause.** The poll for inclusion discarded every error. The retry loop accepted any hex string for any method.
- **Fix.** A failed poll raises `rpc_failed`, and the wait continues, so fees still rise only at the timeout. Each method's result is validated inside the
  retry loop. That includes the adapter's check of headers, which had also been outside it.
- **Tests.** `ethereum/test/rpc.test.ts`, and "keeps its fees while receipt and nonce queries fail" in `ethereum/test/relayer.test.ts`. The latter had
  asserted that failed polls log nothing. It now requires `rpc_failed`, exactly one warning and one transaction.
- **Cost.** A call to an address without a contract fails after 1.1 s instead of at once.
