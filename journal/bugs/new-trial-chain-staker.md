# A trial chain's staker could keep a leaver, move a joiner or evict a member (open)

- **Found by** a model testing the clients and connectors. It was a known issue.
- **Symptom.** Unused keys signed a later identity with another staker, for a trial chain. That staker registered it on the real chain.
- **Cause.** Both identities named no chain, so [no rule of the adapter](../design/unbound-identities.md) could tell which staker the owner meant.
- **Attempt, in 9fd70770.** Without the genesis file, `keygen --reuse-keys` signs the zero hash if the staker changes, so only a genesis can list that identity. All identities
  that every chain accepts then have one staker. The adapter binds keys by such an identity if it precedes the one in the genesis, and has its staker.
- **Rejected.** Refusing the command: adding `--staker` before the genesis is ordinary use. The range of one epoch, as for used keys: the identity would not
  outlast the first one, whose initial key would then keep a leaver from retiring.
- **Its tests, removed with it.** `ethereum/live-test/trial-chain.test.ts`, `keygen_signs_only_one_staker_for_every_chain`, and "binds keys to the genesis staker ..." in
  `ethereum/test/roster-submitter.test.ts`.
- **Cost.** A joiner that adds or changes its staker needs the genesis file first, which `keygen`, `verify-identity` and the validators all say. Three tests had used the other order.
  `verify-identity` also refuses such an identity if it is meant for a genesis.
- **Undone.** A model that tested it found a worse bug, in 2 of 2 runs. A genesis member that changed its staker after sending its identity, and before it had the genesis file,
  registered an identity that bound nothing. A joiner with a stake of 1 then evicted it. That is documented use, whereas the original bug needs keys that were shared with
  another chain. `keygen` sees the same files in both cases, so it cannot tell them apart. The three expected failures in `roster-submitter.test.ts` remain.
