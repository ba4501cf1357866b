# Repeating a past epoch's roster got a false 409

**Found by** four models independently.

**Symptom.** The sealed roster of epoch 1, repeated in epoch 2, was "already fixed, with other members".

**Cause.** A committee that had left memory counted as another.

**Fix.** The node compares it with the `committee_root` of that epoch's first certificate, and answers 503 while it lacks that.

**Tests.** `compares_the_roster_of_an_ended_epoch_with_the_history_or_asks_for_a_retry` and
`roster_of_an_ended_epoch_is_left_to_the_history`.
