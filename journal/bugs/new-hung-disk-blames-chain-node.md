# A hung disk was blamed on the chain node

**Found by** a model that tested the operator's procedures.

**Symptom.** Every fsync of a member blocked. If the first was a collector's, the only problem was `no_blocks`, and the others kept counting
the member in `share_holder_margin`. If it was on the protocol thread, nothing was logged, and `/v1/status` and `/metrics` did not answer.

**Cause.** Nothing timed a running journal write, and only the health routes had a timeout for the protocol thread.

**Fix.** A write that lasts for 5 s is a deficit, reported as `disk_stalled`, which also withdraws the claim to be restored. The log
warns of an `unresponsive` protocol thread, and the status and the metrics answer after 3 s without it.

**Tests.** `health_fails_while_the_protocol_thread_is_blocked` in the node's `operation.rs`, and
`journal_write_is_a_deficit_from_its_timeout_until_its_end` in `validator/restoration.rs`.

**Cost.** None.
