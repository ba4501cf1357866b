# An inline commit still sent its receipt after a known loss

- **Found by** a model testing [the first fix](new-receipt-sent-after-known-loss.md) on real processes.
- **Symptom.** A member answered 503 for a corrupt height during a receipt's commit, and then sent that receipt, in 3 of 3 runs.
- **Cause.** The driver reported corrupt records only between batches of effects, and an inline commit ends within one. The simulator reports them at once.
- **Fix.** The driver also reports them before each `Persisted`.
- **Test.** `corrupt_record_is_reported_before_the_end_of_an_inline_commit`, which failed without the fix. The finder's script passed its one rerun.
- **Cost.** None.
