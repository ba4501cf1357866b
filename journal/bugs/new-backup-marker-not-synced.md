# After a power loss, a backup included the share

**Found by** a model testing the core, on real processes.

**Symptom.** After a power loss soon after the first start, `CACHEDIR.TAG` was empty, so `tar --exclude-caches` archived the share.

**Cause.** The markers were written without a sync, because the next start repairs them. A backup can precede that start.

**Fix.** They are replaced durably, before any secret is written.

**Cost.** Four syncs at the first start.

**Elsewhere.** A search of the file writes found one other without a sync, `origin-v1.json`, which is unchanged. If a power loss
empties it, a validator omits the warning about a backup from before its next start, and a relay distrusts its directory.

**Test.** `backup_marker_is_durable_before_the_validator_is_active`.
