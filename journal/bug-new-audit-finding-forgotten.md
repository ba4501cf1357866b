# `audit` does not record an invalid signature (open)

**Found by** a model testing the storage fixes.

**Symptom.** `audit` rejects a record that was altered with a valid CRC-32. The node then starts ready, and repairs it only when a
client or the scrub reads it. It never serves it.

**Cause.** `check_records` records only wrong checksums. No fix was attempted.

**Test.** `audit_finding_is_forgotten.py` in `known-issues/`.
