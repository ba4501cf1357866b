# Another account's copy kept a leaver elected

- **Found by** a model testing the connectors.
- **Symptom.** A member with a `--staker` changed its address through a roster, and deregistered. Another account registered its sealed
  identity, and that stake kept it elected.
- **Cause.** Only identities that could enter the next roster bound their keys to a staker. After the change, the registered one could not.
- **Fix.** Every identity whose signature is valid binds them. One that names another chain is ordered before those of this chain, so that
  another chain's staker cannot take over the keys with a higher sequence number.
- **Tests.** "counts no other account's copy ..." and "does not move a member ...", in `ethereum/test/roster-submitter.test.ts`.
- **Cost.** Old and new adapters compute different rosters in this case, so operators upgrade them within one epoch.

## Keys without a staker

Every account's stake on them counts. The chain then has no fact that tells the owner's account from another: a registration is the same
bytes from either, and either can come first. Any rule that ignores one of them lets a stranger evict the owner. The owner ends this state by
signing an identity with `--staker`, and registering it once.

For the same reason, anyone can seat such keys' first identity on a chain that their owner does not use. That seat never runs, exactly like one
with the registrant's own keys, and the limit on absent members covers both.
