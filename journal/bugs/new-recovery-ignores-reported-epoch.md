# Recovery never saw the epochs of the reported certificates

**Found by** a model reading the router.

**Symptom.** None on real processes. A recovery must not count an answer whose certificate is of an epoch beyond the own log,
since its sender may still be replaying that log. The unit test of that rule passed, but the rule never applied.

**Cause.** The router moved both certificates out of the answer to give them to the ledger, and then recorded the rest.

The rule was added for a node without an anchor, which cannot verify certificates (P5). By reading, three other rules hid the fault:

| the answer has | what covered it |
| --- | --- |
| any certificate, for a node without an anchor | An anchor's holder reports at least the log of epoch 0. |
| a final certificate of a later epoch | The node jumps to that epoch, and polls again. |
| only a certificate without a receipt | Recovery ended early, but the node served nothing, and polled again at the seal. |

**Fix.** The router copies the certificates. In the third case, recovery now fetches the seal first.

**Test.** `recovery_counts_no_answer_with_a_certificate_of_an_epoch_beyond_the_log` sends the answers through the router.
