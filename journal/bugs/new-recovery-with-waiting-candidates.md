# A recovery that promoted waiting candidates still seated the former keys

- **Found by** a model testing [the fix for recoveries](new-recovery-seats-former-keys.md).
- **Symptom.** Three of seven genesis members kept the unused identities that they had registered for the former network. Three expelled keys got shares.
- **Cause.** `f + 1` such members disabled both the validators' rule and the adapter's.
- **Fix.** Both hold as long as `f + 1` members have new keys. The procedure says that candidates create new keys too.
- **Tests.** "seats only a later registration once a quorum ...", and `joiner_without_a_chain_must_be_as_new_as_f_plus_1_genesis_members`.
- **Cost.** A joiner whose keys are older than a third of the genesis members', instead of two thirds, signs again.
- **A quorum of such members** makes the genesis and the registrations equal to those of a first network with waiting candidates, who must be seated. So the recovery's genesis now
  [names the checkpoint](../design/former-network-identities.md#the-genesis-names-the-checkpoint), which `ethereum/live-test/checkpoint.test.ts` tests. Without that, the test remains an expected failure.
- **Regression.** The revision exempted [a genesis of version 1](new-recovery-with-version-1-genesis.md).
