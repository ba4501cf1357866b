# A validator served heights that its record file lacked (no bug)

- **Found by** a model checking a record of requests, in one of twelve runs.
- **Symptom.** Every read of a wiped member's history failed for 5 s. For 1.1 s afterwards, it served recent heights that its durable record file lacked (AP1).
- **Cause.** The checker read only the record file. While a block is unreadable, each sync stores its new records in `synced-*.bin` (H6),
  and the scrub writes them to the record file about a second after the errors end.
- **Evidence.** The checker was extended to the durable image of those files, and to the time of the errors. In four runs, 419 responses had a
  height that the durable record file lacked, and each was in a durable copy. A second model cut the power of an isolated validator in that state
  16 times, and it lost no height. The original run's record was not examined again.
- **Tests.** `append_during_a_read_error_loses_no_synced_height` and `start_with_unreadable_copies_fails_and_keeps_the_deferred_records` cover it.
