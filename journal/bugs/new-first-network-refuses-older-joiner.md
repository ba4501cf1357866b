# A first network refused a joiner whose keys were a second older than the genesis

- **Found by** a rerun of the script of [bug 34](034-lost-staker-binding.md). It was a regression of [the fix for recoveries](new-recovery-seats-former-keys.md).
- **Symptom.** A leaver stayed, because its successor got `stale_sequence`. That happened whenever a second ended between the joiner's `keygen` and the members': in 2 of 2 runs with a
  pause there, and in 0 of 2 with the joiner last.
- **Cause.** The validators took the age alone as a sign of a former network. The adapter knew from the registrations that there was none, but could not say so.
- **Fix.** The candidate check marks that verdict as `precedes_genesis`. The adapter admits the identity if its keys were first registered after a quorum of the genesis, and not below
  `first_height`, and submits with `Pelagic-Allow-Earlier-Joiners`. Without that header, or with a checkpoint, validators refuse as before. A restart no longer judges a stored roster's ages again.
- **Rejected,** by reasoning. A tolerance: real candidates create their keys days apart. Dropping the rule: a recovery with `--first-height` and another chain node would have no protection.
- **Tests.** "seats an identity that is older than the genesis only if ..." in `ethereum/test/roster-submitter.test.ts`, and the last of `ethereum/live-test/recovery.test.ts`.
- **Cost.** After a recovery with `--first-height` and a new contract, whoever stakes on a former identity can seat it, as on new keys. A manual correction that keeps such a joiner needs the header.
- **Open.** An older candidate that registered earlier has the registrations of a former network's member, so it signs again. "seats a first network's candidate ..." is expected to fail.
