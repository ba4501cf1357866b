# `audit` did not record an invalid signature

**Found by** a model testing the storage fixes.

**Symptom.** `audit` rejected a record that was altered with a valid CRC-32. The node then started ready, and repaired it only when
a client or the scrub read it. It never served it.

**Cause.** `audit` recorded only wrong checksums, and stopped at the first batch with an invalid signature.

**Fix.** After any finding, `audit` bisects every batch that fails under the history's own anchor. It marks all those heights in
`digests-v1.bin`, as a running node does, and removes them from the checkpoint. The next start verifies them again.

**Test.** `start_misses_every_record_whose_signature_an_audit_has_rejected`.

**Cost.** An audit that fails verifies the whole history once more.
