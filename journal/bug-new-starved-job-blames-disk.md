# A starved storage job was reported as a hung file access

- **Found by** a model testing the operator's tools, as a lead. It was then shown on real processes.
- **Symptom.** A validator that caught up beside 160 busy loops on its one core reported `disk_stalled` for 13 s, and said that a file access hung.
  Beside 40 it did not.
- **Cause,** by reading. The storage thread also verifies pages of the history, and the timeout of its jobs measures elapsed time.
- **Change.** Such a node applies no log entry and stores no share, so it is rightly unready. The message and the runbook now name both causes.
  The code stays `disk_stalled`, which relays and alerts match. No test checks the wording.
