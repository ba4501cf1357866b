# Identities that name no chain or no staker

## Problem

`keygen` knows neither the chain, whose hash depends on the identities, nor the owner's account. Testers showed that another account can
use such an identity to change a member's address, evict it, or keep it elected after it has left.

## Decision

The genesis and the identity table record with which identity some keys entered this chain, and every validator has the same ones. The adapter
ranks the stakers by it ([the fix](../bugs/new-former-staker-keeps-leaver.md)). That settles every earlier identity, and protects the address and the
seat of a member whose staker is registered.

## Counterexamples for the rest

In each row, two owners run the same commands, and the chain gets the same registrations. Released documents describe the left one.
No rule gives both the right roster, so the adapter keeps the documented behavior. Each has an expected failure in `roster-submitter.test.ts`.

| Registrations | Documented use | Misuse |
| --- | --- | --- |
| The genesis lists staker A, which deregisters. B registers a later identity without a chain | A move to B before the first start: the member must stay | B stakes on a trial chain: the leaver must go |
| The genesis lists no staker, and A registers. B registers a later identity without a chain, and deregisters | The owner B added `--staker` and left, and A is a copier: the leaver must go | A is the owner, and B stakes on a trial chain: the member must stay |
| A and B register one identity without a staker, and A deregisters | The owner moves its stake to B: the member must stay | B is a copier: the leaver must go |

Two identities of a joiner that no roster has listed are ambiguous in the same way, and the newer one wins. Its staker is then the first.
That has an expected failure too.

## Options that were rejected

All by reasoning.

| Option | Why not |
| --- | --- |
| Every unsealed identity without a chain is `wrong_chain` once its keys are sealed | It closes the first two rows, but evicts the member of the first, and drops the binding of the second |
| `keygen --reuse-keys` always needs the genesis file | A joiner that corrects its address or range before it has that file could enter no roster. Existing identities would stay as they are |
| Such an identity keeps the sequence of its predecessor | The documented uses of the first two rows get `stale_sequence` |
| The order of the registrations decides | Either account can come first |
| `keygen` requires `--staker`, or signs a default | It breaks every documented command, and chains without staking have no account. See also [bug 34](../bugs/034-lost-staker-binding.md) |
| The owner's node confirms its identity | The validators would need a sealed record of that answer, which changes the wire protocol. For the third row, the node knows no account either |

## Attempts

| Rule | Gain | Why it was undone |
| --- | --- | --- |
| The first account to register keys without a staker owns them | The third row's expected failure passes | "keeps a member without a staker whose copier ..." fails: a stranger evicts the member |
| `keygen` signs the zero hash for a changed staker | [Both trial-chain rows](../bugs/new-trial-chain-staker.md) | A member that had moved its stake was evicted |
| The adapter ignores the staker of a later identity without a chain, once the first staker has registered | The first row's expected failure passes, and no unit test fails | With real processes, a joiner with a stake of 1 evicted a member that had moved 1,000, in 2 of 2 runs, and not without the rule. "keeps a member that has moved to another staker ..." now guards that |

Each attempt turns a leaver that stays elected into a running member that is evicted, as the counterexamples predict. They apply to any default: `keygen` gets the same files and options in both columns,
and the adapter the same registrations. Only more input from the owner separates them, which is `--staker` or the genesis file.

## No fix exists for old registrations

A roster is a function of sealed state and registrations, or adapters would differ. An old identity without a staker names no account, and no validator key has signed a registration.
So take accounts X and Y that register it, after which X deregisters. The inputs are the same whether the owner is X, who has left, or Y, who stays, and the right rosters differ. The second row above is the same argument for a trial chain.
Asking the member's node adds nothing: it knows no account, and a leaver's runs until its handoff. Only a new signature separates the cases, and `--staker` is that signature.
