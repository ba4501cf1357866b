# Keeping a former network's identities out of its successor

## Problem

A recovered network [seated the keys of the one that it replaced](bug-new-recovery-seats-former-keys.md). The recovery uses the same commands as
any start on a running chain, so the new network is told nothing about the old one. The default had to become safe.

## Decision

Two facts separate the networks, and each is known to only one program.

| Program | Fact | Rule | Does not cover |
| --- | --- | --- | --- |
| Validator | The new keys are younger | `keygen` signs the time as the first `sequence` too. With `first_height` above 1, the chain API refuses a joiner that names no chain and is older than all but `f` genesis members | An owner who signed a future time; new keys of which over `f` come from an earlier `keygen` |
| Adapter | The new members register later | If other keys were registered below `first_height`, and `f + 1` genesis members were not, a joiner that names no chain counts only after `f + 1` of them | Other chain nodes; a recovery whose members registered before the last height |

`f` members can move neither bound. The adapter's rule also keeps a minimum stake from taking 40 seats per epoch of the outage, in which the new members have none.
The validator's rule applies where a chain node submits, and not where a peer's entry is checked, so builds with and without it accept the same log.
No file or message changes its format. Whoever holds an old key can still sign and stake again, exactly as with a new key.

## Options that were rejected

All by reasoning, except the last.

| Option | Why not |
| --- | --- |
| A genesis version in which every joiner must name the chain | It also closes [the trial chain's identity](unbound-identities.md) on new chains. But the released procedure creates the keys before it installs the genesis file, so every joiner that follows it would be refused |
| The genesis lists revoked keys, or names the checkpoint | It needs an option, and the default stays unsafe |
| No roster until `q` members have registered | Registrations that are never withdrawn count afterward, and a chain whose genesis members do not stake admits nobody |
| Ignore every registration below `first_height` | It voids the early joiners of a first network, and keeps the registrations of the outage |
| Compare with the sealed committee instead of the genesis | The bound moves with the turnover, and one old key that returns revives all others |
| A new contract, or `--exclude-registration` for each old id | Each seated no former key in one run, but only if every operator remembers it |
