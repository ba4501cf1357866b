# A starved storage job was reported as a hung file access

- **Found by** a model testing the operator's tools, as a lead. It was then shown on real processes.
- **Symptom.** A validator that caught up beside 160 busy loops on its one core reported `disk_stalled` for 13 s, and said that a file access hung.
  Beside 40 it did not.
- **Cause,** by reading. The storage thread also verifies pages of the history, and the timeout of its jobs measures elapsed time.
- **Fix.** Such a node applies no log entry and stores no share, so it is rightly unready. It reports `disk_stalled` only while a file access hangs, and otherwise `behind`,
  which relays, the status page and an alert already handle. A first change had only named both causes in the message.
- **Test.** `storage_job_is_a_deficit_from_its_timeout_until_its_end`, which failed without the fix. A real validator whose storage thread was starved reported `disk_stalled` before, and not after.
- **Cost.** None.
