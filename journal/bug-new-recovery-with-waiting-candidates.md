# A recovery that promoted waiting candidates still seated the former keys

- **Found by** a model testing [the fix for recoveries](bug-new-recovery-seats-former-keys.md).
- **Symptom.** Three of seven genesis members kept the unused identities that they had registered for the former network. Three expelled keys got shares.
- **Cause.** `f + 1` such members disabled both the validators' rule and the adapter's.
- **Fix.** Both hold as long as `f + 1` members have new keys. The procedure says that candidates create new keys too.
- **Tests.** "seats only a later registration once a quorum ...", and `joiner_without_a_chain_must_be_as_new_as_f_plus_1_genesis_members`.
- **Cost.** A joiner whose keys are older than a third of the genesis members', instead of two thirds, signs again.
- **Open.** With a quorum of such members, the genesis and the registrations equal those of a first network with waiting candidates, who must be seated.
  The test is an expected failure.
- **Also open.** The next tester assembled the genesis file with af20bb4, which writes version 1, and a former key evicted a member in 2 of 2 runs. The first fix had covered
  that, but had also refused the joiners of released chains. No further fix was attempted. `version_1_genesis_refuses_an_identity_of_a_former_network` is expected to fail.
