# A fault injector was part of the release library

- **Found by** a model reading `pelagic-dkg`.
- **Symptom.** `Ceremony::encrypt_oversized_chunks`, whose proof leaks the sub-shares, was public in every build. No product code called it.
- **Fix.** It needs the feature `fault-injection`, which only the tests, the dishonest validators and the benchmarks enable.
- **Test.** `.ci/own-cryptography` builds `pelagic` without the feature, so a call from the product fails there.
