# Version 1 genesis files with one hash judge a joiner's age differently (open)

- **Found by** a model testing [the age rule for version 1](new-recovery-with-version-1-genesis.md), of which it is a regression.
- **Symptom.** One of four validators answered `stale_sequence`, in 2 of 2 runs. Its file had another identity of a member, which the documented comparison of checksums detects.
- **Cause.** The bound follows from sequences that this hash omits.
- **Options.** Exempting version 1 was built, and seated a former key in 2 of 2 runs. The only sequences on which all validators agree are in the sealed identity table. That option was not built:
  a leaver's record expires after epoch 1,023, while a former identity can be valid later, so the bound would fall and admit it.
- **Decision.** The rule stays, because seating a leaked key is worse than one validator with another roster.
- **Test.** `version_1_genesis_files_with_one_hash_agree_on_the_age_of_a_joiner` is expected to fail.
