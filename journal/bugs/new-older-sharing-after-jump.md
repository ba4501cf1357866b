# After a jump, an older sharing could supersede the live one

**Found by** the simulator, in seed 228287.

**Symptom.** A returning member had the live share, but signed nothing, and asked for a bundle that everyone had deleted. With `f`
other disks lost, finality stopped for good.

**Cause.** It had jumped into the epoch through a certificate under the refreshed sharing. The highest final height had the sharing
before it, which K7 allows. At the seal, [the fix of a skipped refresh](041-skipped-refresh.md) took that unknown sharing
for a newer one.

**Fix.** That rule no longer applies to an epoch whose log is applied up to its seal.

**Test.** `older_sharing_of_a_final_height_does_not_supersede_that_of_a_jump`. The seed passes with only this change.

**A second jump.** A model that read this fix noticed that another jump leaves the log unsealed, with the same effect. The member would
then not sign a receipt of that epoch which a power loss had dropped. It was not shown on real processes. The rule now compares
the two sharings' ceremonies, which replaces the exception for a sealed log. The test no longer seals it.
