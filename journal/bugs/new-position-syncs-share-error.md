# Two syncs of an end position shared one error

- **Found by** a model reading the overlapped syncs of a slow journal. It was not shown on real processes.
- **Cause.** An empty commit repeats its predecessor's sync on the same handle. Only one gets a failed write-back, so the other could release signatures.
- **Fix.** The syncs of a handle are serialized, and all fail after the first failure.
- **Test.** `position_sync_fails_after_another_has_consumed_the_error_of_its_handle`.
- **Cost.** On a slow disk, an empty commit can wait for two syncs.
