# A validator sent a receipt after it had found a lower height corrupt

- **Found by** the simulator, with af20bb4's check of S6 and S7 restored word for word. A model reading the checkers had reported that the
  exception for corruption under a running node excused receipts without knowing when they were signed.
- **Symptom.** Of 1,500 `disk-losses` seeds, 2001161, 2001196, 2001333 and 2001354 failed S6. In the two traces read, a partial receipt left within 70 ms of the fault.
- **Cause.** S6 was checked when the receipt was signed. The signature then waited for its journal write, and left whatever the node had learned meanwhile.
  A repeated receipt is signed again, and so was never the cause, as the exception had assumed.
- **Fix.** `HistoryLost` drops the withheld receipts that may vouch for the lost heights. The next pass signs them again once S6 and S7 allow it.
  The checker has no exception now.
- **Rejected.** An exact exception needs the time of signing, which only the validator knows. Dropping every withheld receipt at each report would let
  readers of a corrupt old epoch delay them again and again.
- **Test.** `withheld_receipt_is_not_sent_after_the_loss_of_a_lower_height`, which failed S6 without the fix. The four seeds pass, with traces that are identical up to that receipt.
- **Cost.** One more receipt can wait for the repair.

## Overlapping journal writes

The simulator never sent `Input::JournalWritten`, with which a slow disk starts the next write early. Half of the seeds with faults now do, for 30% or all of their writes.
Such a write counts as durable only at `Persisted`, and a crash may lose it. A mutation that releases signatures early must fail S5 or S6.
From seed 2,000,000, neither 3,000 mixed seeds nor 2,000 of `disk-losses` showed a fault.
