# A member with a hung storage job stayed ready without its share

**Found by** a model testing the core, which made one `fsync` in `blobs/` hang.

**Symptom.** The member applied no further log entry. It stayed ready without the refreshed or the sealed share, and stopping `f` others
stalled finality.

**Cause.** S15 watched only the journal's writes, and compared the log with the final height's epoch, but not with its sharing.

**Fix.** A storage job that has lasted 15 s is `disk_stalled`. A final height under a sharing that the log lacks is `behind`.

**Tests.** `storage_job_is_a_deficit_from_its_timeout_until_its_end` and `member_whose_log_lacks_the_final_sharing_is_not_restored`.
