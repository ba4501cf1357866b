# The relayer's replacement lowered its priority fee

- **Found by** a model testing the clients.
- **Symptom.** An update was sent at a suggested priority fee of 8 gwei. The suggestion fell to 2, and every replacement offered 5 and was "underpriced".
- **Cause.** The default limit followed the current suggestion, below the pending bid.
- **Fix.** It follows the highest suggestion that the process has seen for that nonce.
- **Test.** "raises a pending bid's priority fee after the suggestion has fallen", in `ethereum/test/relayer.test.ts`.

## After a restart

- **Symptom.** A restarted relayer did not know the earlier suggestion, so its last bid stayed at 5 gwei, below its own pending one.
- **Fix.** No standard method returns a pending transaction by nonce, but a refused replacement shows that one exists. If every bid of this process
  for a nonce was refused in that way, and the last was at the default limit, that limit doubles at each timeout. An explicit limit never moves.
- **Wrong guess.** This was first rejected, because an endpoint could drive the priority fee to `--max-fee-gwei`. It always could, through its suggestion.
- **Test.** "outbids an earlier process ...". It applies Geth's rule, because anvil compares only the whole fee.
- **Cost.** The replacement pays up to 2.2 times the pending priority fee. A pending bid at `--max-fee-gwei` cannot be outbid, so the limit rises to
  that option, and is paid once if the pool drops that bid.
- **Failed attempt.** The first version also doubled during a base fee above `--max-fee-gwei`, where a pending bid at that limit is usual, and paid 90 gwei
  instead of 15. It now doubles only while the base fee leaves room for the bid ("keeps the priority limit while ...").
- **On a paused chain** the limit still doubled up to `--max-fee-gwei`. It now doubles at most once per block ("doubles the default priority limit only once ...").
  The cost above remains only while producers keep omitting a pending bid that covers the base fee.
