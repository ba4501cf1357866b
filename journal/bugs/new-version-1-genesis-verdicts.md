# Validators with one version 1 genesis hash judged a candidate differently

- **Found by** a model reading the candidate check.
- **Symptom.** In a unit test, two genesis files with the same hash gave `member` and `wrong_chain` for one identity.
- **Cause.** An identity that names another chain is accepted if the local genesis file lists it. The hash of version 1 omits the signed fields, so those files can differ.
- **Fix.** For version 1, the sealed identity table decides.
- **Test.** `version_1_genesis_files_with_one_hash_give_the_same_verdicts`.
- **Cost.** On such a chain, that identity becomes `wrong_chain` once its record expires, which needs its owner to have left or sealed a newer one.
