# Keeping a former network's identities out of its successor

## Problem

A recovered network [seated the keys of the one that it replaced](../bugs/new-recovery-seats-former-keys.md). The recovery uses the same commands as
any start on a running chain, so the new network is told nothing about the old one. The default had to become safe.

## Decision

Two facts separate the networks, and each is known to only one program.

| Program | Fact | Rule | Does not cover |
| --- | --- | --- | --- |
| Validator | The new keys are younger | `keygen` signs the time as the first `sequence` too. With `first_height` above 1, the chain API refuses a joiner that names no chain and is older than `f + 1` genesis members | An owner who signed a future time; a genesis with a quorum of old keys, or of keys from an earlier `keygen` |
| Adapter | The new members register later | If four other validators were registered below `first_height`, and a quorum of genesis members was not, a joiner that names no chain counts only after that quorum | Other chain nodes; a quorum that registered before the last height; a former network with under four stakers |

`f` members can disable neither rule. Only the validator's [applies to a released chain](../bugs/new-recovery-with-version-1-genesis.md), whose genesis has version 1. The adapter's rule also keeps a minimum stake from taking 40 seats per epoch of the outage, in which the new members have none.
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
| The genesis lists revoked keys, or names the checkpoint | As the only fix, it leaves the default unsafe. It was added later, as the next section describes |
| No roster until `q` members have registered | Registrations that are never withdrawn count afterward, and a chain whose genesis members do not stake admits nobody |
| Ignore every registration below `first_height` | It voids the early joiners of a first network, and keeps the registrations of the outage |
| Compare with the sealed committee instead of the genesis | The bound moves with the turnover, and one old key that returns revives all others |
| A new contract, or `--exclude-registration` for each old id | Each seated no former key in one run, but only if every operator remembers it |

## The genesis names the checkpoint

Three cases remained. In each, a recovery with `--first-height` gives every program the same inputs as a first network whose joiner the released documents promise to seat.
No rule on those inputs is right in both. Each has an expected failure.

| Recovery | First network with the same inputs | Test |
| --- | --- | --- |
| A quorum reuses identities that were registered before the last height, and a former identity is no older than theirs | Members and a later candidate all register before `first_height` | "seats no former network's keys if its candidates are a quorum ..." |
| A former identity has a future time, and there is no adapter, or the genesis has version 1 | A joiner runs `keygen` at that time | `genesis_without_a_checkpoint_refuses_a_former_identity_with_a_future_time` |
| The same with the adapter, and under four former stakers | The members do not stake, and a joiner registers before `first_height` is reached | "seats no registration of a former network with one staker ..." |

| Attempt | Result |
| --- | --- |
| With one to three early stakers, ignore only the registrations below `first_height` | The first version of `recovery.test.ts`, with one former key, passed. But the third row's joiner was not seated in four epochs, in 2 of 2 runs, instead of in epoch 1. That is plain use, so it was undone |
| Refuse a sequence that is ahead of the validator's clock | By reasoning: it admits the identity once that time comes, and a staker can choose a time at which the validators' verdicts split, which defeats the roster |
| Compare the sequence with the timestamp of the registration's block | By reasoning: only the adapter can, and it would need old headers, which a chain node may have dropped |

So the recovery must supply another input. The procedure already writes a checkpoint, and its genesis command now takes that file instead of `--first-height`. The genesis hash covers
the file's checksum, and the validators' chain API then refuses every joiner that names no chain. An identity that names this genesis was signed after the checkpoint existed, whatever the clocks and
registrations are. af20bb4 refuses the option, so the procedure cannot yield version 1. The two inferred rules stay for operators who use the former command.

A genesis without the field keeps its bytes and hash. A proof of misbehavior keeps its format, since the checksum enters through the members' hash.

## Old exclusions

A tester noted that the epoch of `--exclude-registration ID@EPOCH` changes its meaning when epochs restart. The contract never reuses an id, and an excluded id of the former network is refused anyway,
from epoch 1: `checkpoint.test.ts` runs with `0@500`. A leftover option matters only for a new contract, or for keys that the new genesis lists, and then does what it says. The procedure now removes them.
