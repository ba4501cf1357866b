# `verify-identity` passed an identity that no roster admits

**Found by** a model that tested the operator's tools.

**Symptom.** `keygen --reuse-keys` without a genesis file signs the zero hash. `verify-identity` called that identity valid, and validators
refused it with `wrong_chain`.

**Cause.** The command checked only the signatures. **Fix.** It refuses the zero hash, and says how to sign again.

**Test.** The end of `recreating_the_configuration_leaves_no_identity_that_delays_a_retirement` in `processes/readiness.rs`.

**Cost.** None.
