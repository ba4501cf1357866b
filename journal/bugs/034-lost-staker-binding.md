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

A later attempt looked for a safe default. Take two accounts that register the same keys, of which the first then withdraws. If that is the owner,
the keys must lose their stake. If it is a stranger who saw the identity in the genesis or the mempool, they must keep it. The chain's state is the
same in both cases, so no rule is right in both, and the present one errs toward keeping a member instead of letting a stranger evict one.

| Option | Why not |
| --- | --- |
| The adapter ignores identities without a staker | Voids the stake of every member of 0.2, and of each genesis made with the defaults. Any joiner at the minimum stake then evicts them |
| It ignores only such joiners | Voids registrations that the released documents count, and leaves the genesis members |
| `keygen` signs "no staker" by default | A member's identity is also valid without its signed fields |
| `ExampleStaking` refuses them | Changes no deployed contract, and breaks every program that registers a default identity |

One rule was then built: the first account to register such keys owns them. The expected failure passed, and so did all 42 other tests of the election.
But a stranger that registered first and withdrew voided the owner's stake, so it was undone. "keeps a member without a staker whose copier ..." now guards
that case. Its registrations differ from the expected failure's only in the accounts' names.

"counts no other account's copy after the owner of keys without a staker has left" shows it, as an expected failure.
