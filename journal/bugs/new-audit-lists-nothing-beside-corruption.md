# `audit --list` listed nothing beside one corrupt record

- **Found by** a model following the runbooks, on 0.4.0. A disaster recovery needs that list most when disks are damaged.
- **Cause.** The audit returned its error before it read the first certificate.
- **Fix.** It skips the damaged heights, checks and lists all others, and then fails with the same message.
- **Test.** `audit_fails_on_lost_misplaced_or_conflicting_certificates`.
