# The adapter took a first network for a recovery, and refused its joiners

- **Found by** a model testing [the fix for recoveries](new-recovery-seats-former-keys.md), which caused it.
- **Symptom.** The genesis members had no stake, and one identity was registered below `first_height`. Every joiner that named no chain was skipped.
- **Cause.** That one registration counted as a former network, whose end only the genesis members' registrations mark.
- **Fix.** It takes the keys of a whole committee, and a genesis of version 2. The log names the remedy that works.
- **Tests.** "seats a joiner beside genesis members without stake ...", and `version_1_genesis_files_with_one_hash_give_the_same_verdicts`.
- **Cost.** Only the validators' rule covers a former network with under four stakers. [The decision](../design/former-network-identities.md) has the remaining case.
