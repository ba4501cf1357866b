# A withdrawn correction was sealed, and an election outlived its size range

- **Found by** a tester of 0.4.0, by following the docs.
- **Symptoms.** Without a staking contract, a deleted correction stayed on the validators, and cost a running member its seat. After a change of
  `committee_size_range`, running and restarted adapters submitted different rosters, and the epoch carried over.
- **Causes.** With neither a correction nor an election, a step compared nothing. An election was cached by its epoch alone.
- **Fix.** Without either, a held roster is replaced by the sealed members. An election is cached with the group key, the snapshot height and the validator's election state.
- **Rejected.** Remembering which roster was a correction fails across a restart, since the adapter writes no file.
- **Cost.** With only `--roster-directory`, a roster that was submitted by hand is now replaced too. One more request to the validator per step.
- **Tests.** `roster-submitter.test.ts`: "withdraws a correction without a staking contract ...", "elects again when ...".
