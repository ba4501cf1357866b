# A certificate below a final height was lost from every disk

**Found by** seed 767 with the model's curve, after the [mirrored journal](../design/mirrored-journal.md) and the standing collectors had landed. No release had it.

**Symptom.** Every member journaled the certificates of two heights in one write, and both became final. All then restarted without that write, and began to sign the lower
one again from their locks. The higher one's final certificate was still in flight. It raised their checkpoints, which dropped those locks, and the chain stopped for good.

**Cause.** S6 let a receipt leave while up to 17 certificates were unconfirmed. The model has one unconfirmed height, so it never saw a final height above a lost one.

| option | result |
| --- | --- |
| Keep the checkpoint below a missing height | Rejected. The checkpoint replaces a rolled-back disk's locks (S6), so that would relax a safety rule. |
| Confirm every certificate | Rejected: a fourth sync at every height. |
| Exempt only the first certificate of a write | Chosen. It only restricts the rule. A second certificate in one write means a busy journal, whose next write usually follows at once. |

**Test.** `certificate_below_a_final_height_survives_the_loss_of_every_last_write`. The seed took another course after the next landing, so it does not test the fix.

**Model.** The rule was checked only later, by `pelagic-model receipts`, with three heights. It holds in every state, and without it the search finds the schedule above.
