# The relayer's replacement lowered its priority fee

- **Found by** a model testing the clients.
- **Symptom.** An update was sent at a suggested priority fee of 8 gwei. The suggestion fell to 2, and every replacement offered 5 and was "underpriced".
- **Cause.** The default limit followed the current suggestion, below the pending bid.
- **Fix.** It follows the highest suggestion that the process has seen for that nonce.
- **Test.** "raises a pending bid's priority fee after the suggestion has fallen", in `ethereum/test/relayer.test.ts`.
- **Not covered.** A restarted relayer does not know the earlier suggestion, and no standard method returns a pending transaction by nonce. It reports
  `transaction_failed` until the base fee falls or the operator sets `--max-priority-fee-gwei`. Raising the limit at each refusal was rejected: an
  endpoint could then drive the priority fee to `--max-fee-gwei`. The test "outbids an earlier process ..." shows this, as an expected failure.
