# A lost record file went unnoticed for 8,192 heights after a resize

- **Found by** a model reading the history's code, on 0.4.0.
- **Symptom.** A start listed the heights of a deleted earlier record file as stored, until a read reached them.
- **Cause.** Only `ends-v1.bin` reveals that loss, and it was first written with the next checkpoint.
- **Fix.** A new record file makes the checkpoint due.
- **Test.** `loss_of_the_earlier_record_file_shows_right_after_a_resize`.
