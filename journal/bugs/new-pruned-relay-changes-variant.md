# A pruned relay served another variant

**Symptom.** If no source had the sealed bytes of a pruned chunk, the relay took any valid certificates, and deleted its seal. A client or an `immutable`
cache then saw two byte strings for one URL.

**Fix.** With a stored seal, a chunk from a range request must have the sealed hash, after the relay's own variants are exchanged for the sealed ones. Otherwise the answer is 503.

**Rejected.** Keeping the 8-byte digest of each pruned height would refuse only the heights that differ, not their chunk. It costs 25 GB in ten years of 100 ms rounds.

**Test.** `pruned_relay_refuses_another_variant_until_a_source_has_the_one_that_it_served`, which was the expected failure.
