# An epoch's document omitted a refresh after an absence

- **Found by** a model testing membership, on processes.
- **Symptom.** A ready member answered 200 for `/v1/epochs/8` without the refresh that its own certificates named, for 34 s, plus 5 s per epoch of the chain's age.
- **Cause.** A jump leaves a log file without its end. The route served it, and the scrub reached it in its turn, counting from log 0.
- **Fix.** The route answers 503 while an ended epoch's log lacks its seal, or the current one lacks the ceremony of the final certificate. A jump starts a pass of the scrub at the log that it leaves.
- **Test.** `report_of_the_epoch_that_a_jump_has_left_is_complete_or_absent`.
