# After a disaster recovery, rosters seated the former network's keys

- **Found by** a model testing the operator's tools.
- **Symptom.** Seven members followed the documented recovery. A lost key evicted a live member in 3 of 3 runs. After an outage of two epochs,
  three expelled operators, which is `f + 1`, held shares of the new group key in 2 of 2.
- **Cause.** The new `first_height` precedes the outage, so the first snapshots have only the old registrations. A first identity names no chain,
  and the new identity table had not used it. Only its owner can withdraw a registration, so later snapshots could have them too.
- **Fix.** The adapter ignores registrations that precede the new members'. For every chain node, validators refuse a joiner's identity that names
  no chain and is older than the genesis. [former-network-identities.md](../design/former-network-identities.md) has both rules and the alternatives.
- **Result.** No former key was seated in either run of the tester's script.
- **Tests.** `ethereum/live-test/recovery.test.ts`; "seats no registration of a former network ..." and the next four, in
  `ethereum/test/roster-submitter.test.ts`; `joiner_without_a_chain_must_be_as_new_as_f_plus_1_genesis_members`.
- **Cost.** On a chain whose `first_height` exceeds 1, a joiner whose keys are older than the genesis signs again. So does one that registered before late genesis
  members. The adapter also checks withdrawn registrations without a staker, at one request each.
