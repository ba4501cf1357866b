# 156: An unsealed height returned with other bytes

- **Found by** the author of [the previous fix](new-unsealed-substitute-was-withheld-for-good.md), as its cost.
- **Symptom.** One flipped bit in a record of the running epoch let a repair serve another variant under an `immutable` URL.
- **Cause.** Until the seal, the record was the only copy of that variant.
- **Fix.** `duplicates-v1.bin` has a second copy, which a repair prefers. If both are lost, the height is withheld like a sealed one. See [the design](../design/duplicate-records.md).
- **Tests.** Those of `pelagic-history/tests/duplicates.rs`, `relay_restores_an_unsealed_variant_that_no_upstream_has`, and the two former expected failures.
