# The write of a deferred record could tear synced ones

- **Found by** the model that bounded the copies, by reading. It was shown with the history library, not on real processes.
- **Symptom.** Height 20 was fetched again during a read error. A power loss just after the error's end then lost the 13 other heights of its block.
- **Cause.** Only records beside a missing height had copies. Once the block was readable again, it had no such height, and its write broke H5.
- **Fix.** The blocks of deferred records have copies too.
- **Test.** `torn_write_of_a_deferred_record_loses_no_other_height`.
- **Cost.** Up to 8 KiB per deferred range in each snapshot.
