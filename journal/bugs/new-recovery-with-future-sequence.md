# A recovery seated a former identity that was signed with a future time

- **Found by** the author of [the first fix](new-recovery-seats-former-keys.md). It was a known issue without a test.
- **Symptom.** Former identities that were newer than the new members', who had registered early too, evicted a member in 2 of 2 runs.
- **Cause.** The validators inferred a former network from the `sequence`, which the signer chooses. The adapter inferred it from four early stakers and late members.
- **Fix.** The recovery's genesis [names the checkpoint](../design/former-network-identities.md#the-genesis-names-the-checkpoint), and then every joiner must name the new chain.
- **Tests.** `genesis_with_a_checkpoint_refuses_every_joiner_that_names_no_chain`, and `ethereum/live-test/checkpoint.test.ts`.
- **Cost.** A recovered network's joiners run `keygen --reuse-keys` once more. Earlier builds cannot read its genesis file.
- **Open** for a recovery that uses `--first-height` instead, as af20bb4 documented. `genesis_without_a_checkpoint_refuses_a_former_identity_with_a_future_time` is expected to fail.
