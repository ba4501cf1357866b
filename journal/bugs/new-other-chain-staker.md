# Another chain's identity evicted a member

- **Found by** a model testing the fixes of the clients and connectors.
- **Symptom.** An identity with a member's keys and address, a higher sequence number, another chain's hash and another staker was
  registered and deregistered. The member had the highest stake, and was evicted.
- **Cause.** The candidate check answered `member` before it looked at the chain, so the adapter never saw `wrong_chain`. Where it did, such
  an identity still bound keys that had no staker on this chain.
- **Fix.** The check gives `wrong_chain` to exactly the identities that name another chain and are not in the genesis, and the adapter binds
  no keys by them. An identity in the genesis cannot name this chain's hash. It is valid while its owner stays, and `initial_key_used` afterward.
- **Rejected.** Reordering the rule for rosters would invalidate rosters that earlier releases accept and have sealed, and would refuse genesis
  members whose identity names zero or a trial chain.
- **Tests.** `member_identity_for_another_chain_is_wrong_unless_the_genesis_lists_it`, and "does not bind keys without a staker ..." in
  `ethereum/test/roster-submitter.test.ts`.
- **Cost.** Old and new validators judge such a registration differently, so their adapters' rosters can differ until all are upgraded.

## Identities that name no chain

- **Symptom.** A trial chain's genesis identity, signed from a copy of unused keys, names no chain. It passed the fix above, and evicted the member.
- **Fix.** Such an identity adds its staker, and excludes no other. Only one that names this chain moves the keys to one account.
- **Rejected.** Letting the older or the still registered staker win only reverses who can evict whom. Ignoring such identities of genesis members would
  drop the binding of an owner who added `--staker` before installing the genesis.
- **Test.** "does not move a member to the staker of an identity that names no chain".
- **Cost.** After a move that was signed without the genesis file, the former account's stake counts too.
- **Later.** This fix caused [another bug](new-former-staker-keeps-leaver.md). [unbound-identities.md](../design/unbound-identities.md) has what remains open.
