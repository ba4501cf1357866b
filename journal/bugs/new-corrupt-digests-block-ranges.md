# Corrupt digests failed the pruned heights that only a range supplies

- Found by the tester of [156](156-sealed-height-changes-bytes.md), whose fix caused it.
- Symptom: with garbage in `digests-v1.bin`, a pruned relay below another answered 503 until that one had cached the chunk. 0.4.0 answered 200.
- Cause: only a seal overrules a corrupt digest, and a range was always verified by its signatures.
- Fix: a range that has the hash in the stored seal counts as that chunk, which also saves the signature checks.
- Test: `pruned_relay_with_corrupt_digests_verifies_a_range_by_its_seal`.
