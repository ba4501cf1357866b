# `checkpoint` failed on a badly signed record although another history had a valid one

- **Found by** a model testing the operator's tools, as a lead.
- **Symptom.** The command stopped at "signature at height 6", whichever further `--data-directory` was added.
- **Cause.** It tried the next history only after a wrong checksum.
- **Fix.** If a batch is invalid, each of its heights is taken from the first history in which it verifies.
- **Test.** `checkpoint_takes_each_record_from_a_history_in_which_its_signatures_are_valid`.
- **Cost.** Such a batch is verified one record at a time.
