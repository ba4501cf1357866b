# The relayer never raised a fee that was refused in unknown words

- **Symptom.** With "transaction gas price below minimum", it offered the same 1 gwei for ever.
- **Cause.** A regular expression over the endpoint's message decided whether a refusal counted as a timeout.
- **Fix.** No wording is read. Any JSON-RPC error is a refusal. The same transaction is sent again each second, so a rate limit costs no fee; one
  that is still refused at the timeout doubles its priority fee. Insufficient funds are computed from the balance. The decisions are in `bidder.ts`.
- **The same kind.** From a suggestion of 0, steps of 25% took about 100 timeouts. A step now adds at least a sixteenth of the limit.
  Each nonce also started again from the suggestion. The fee that worked is now remembered.
- **Rejected.** Offering the remembered fee at once: one replacement of an earlier process's 30 gwei would then be paid by every later transaction.
  The next nonce tries the suggestion first, and returns to the remembered fee without a timeout if it is refused.
- **Failed attempt.** A remembered fee at the limit was lowered to 10/11 of it, like any first bid.
- **Cost.** An endpoint that refuses every transaction for another reason, for about ten timeouts, raises the default priority limit to `--max-fee-gwei`.
  That is paid once. An explicit limit never moves.
- **Tests.** `ethereum/test/bidder.test.ts`, and "raises a fee that is refused in any words ...".
