# Keeping a former network's identities out of its successor

## Problem

A recovered network [seated the keys of the one that it replaced](bug-new-recovery-seats-former-keys.md). The recovery uses the same commands as
any start on a running chain, so the new network is told nothing about the old one. The default had to become safe.

## Decision

Two facts separate the networks, and each is known to only one program.

| Program | Fact | Rule | Does not cover |
| --- | --- | --- | --- |
| Validator | The new keys are younger | `keygen` signs the time as the first `sequence` too. With `first_height` above 1, the chain API refuses a joiner that names no chain and is older than `f + 1` genesis members | An owner who signed a future time; a genesis with a quorum of old keys, or of keys from an earlier `keygen` |
| Adapter | The new members register later | If four other validators were registered below `first_height`, and a quorum of genesis members was not, a joiner that names no chain counts only after that quorum | Other chain nodes; a quorum that registered before the last height; a former network with under four stakers |

`f` members can disable neither rule, and neither applies to a released chain, whose genesis has version 1. The adapter's rule also keeps a minimum stake from taking 40 seats per epoch of the outage, in which the new members have none.
The validator's rule applies where a chain node submits, and not where a peer's entry is checked, so builds with and without it accept the same log.
No file or message changes its format. Whoever holds an old key can still sign and stake again, exactly as with a new key.

## The first thresholds were wrong

A model testing the fix found one mistake in each direction.

| First version | Result | Now |
| --- | --- | --- |
| One early registration showed a former network | With genesis members that never stake, no joiner of the documented procedure was seated in four epochs, in 3 of 3 runs. The log advised registering again, which did not help | It takes four, and the log says to sign with the genesis file. A first network with four early candidates and no genesis stake still looks like a recovery, so its joiners must do that |
| `f + 1` old or early genesis members showed a first network | A recovery that promoted three waiting candidates into a genesis of seven seated three expelled keys, in 2 of 2 | It takes a quorum |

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
