# keygen dropped the staker after a disk loss

- **Found by** a model reading `keygen`.
- **Symptom.** Without `public-identity.json`, `keygen --reuse-keys --address ...` exited with 0 and signed no `staker`, so any account could register the result.
- **Cause.** Only that file records the staker, no backup has it, and its absence passed for "none".
- **Fix.** The command then stops before it writes anything, unless it gets `--staker` or the new `--no-staker`. `--config-only` needs neither.
- **Rejected**, by reasoning. The staker in `identity.json`: its only backup predates a change of the account. That of the genesis file: it lacks joiners, and can be a former one.
- **Test.** `keygen_does_not_drop_the_staker_of_a_lost_public_identity`.
- **Cost.** A script that signs without that file needs one more option.
