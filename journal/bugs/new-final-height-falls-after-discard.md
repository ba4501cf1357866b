# `final_height` fell after corrupt newest records and a restart

- **Found by** a model testing the history, on real processes.
- **Symptom.** An isolated member found its newest 70 records corrupt, and restarted. Its status and chain API then reported 80 instead of 150.
- **Cause.** A start took its bound from the stored heights. Those include an undetected corrupt record, but no discarded one.
- **Fix.** The highest synced height counts like an undetected corrupt record, for the reported height and for the signer's checkpoint.
- **Test.** `final_height_does_not_fall_at_a_start_without_the_newest_records`.
- **Cost.** None was measured.
