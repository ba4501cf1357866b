# A member without an anchor

## The genesis log had no successor

Seed 48797 of the model build left a member in recovery forever. It had been isolated from before the genesis seal. The first
guess was that too few genesis members remained to prove the group key, so that only an operator could help. That was wrong:
the decision of the seal proves the key, whoever serves it. The trace shows that every peer refused that decision. Joiners jump
over the genesis log, two genesis members had retired, and the last one had one corrupt file, which it never needed again.

| option | result |
| --- | --- |
| Let the simulated operator supply the anchor | Hides the fault: an absence would cost more than time. |
| Backfill the genesis log on every validator | Not built. It needs the Open and its identity table too, and changes what a joiner replays at a start. |
| Store the sealing entry with its decision as one blob on every validator | Chosen. By calculation it has under 1 kB at 400 members, plus any complaints. It replaces the exception that let a node without an anchor apply decisions of a committee that had not answered. |

A leaver does not wait for its successors to claim the seal. They request it at their start, and `q` of them hold a share
before it retires. A chain of 0.2 whose genesis members have all left has no copy, so its validators ask once a minute.

## A returning member took part in the genesis again

S13 relied on the anchor, which an operator can omit. The node then ended its recovery in the genesis log, with one dishonest
member and one that had missed the genesis. `returns.rs` shows that.

| option | result |
| --- | --- |
| Require the initial key that the genesis file lists | Not built. Operators who delete every data directory to repeat a launch would wait forever, and so would a genesis file of 0.1. |
| Exclude a member that holds only other initial keys | Chosen. A return needs a new initial key, and retirement has erased the old one. The node then takes the group key from the seal. |

A retired member that is started without its data, its anchor and a new identity cannot be told from a first start. It counts
as a lost disk of the genesis committee.

## Across an upgrade

A member that also missed a change of the wire version exchanges only handshakes, and follows `f + 1` upgraded genesis members.
With fewer, as in seed 48712, its operator had to start the next binary. From wire version 9 on, [the handshake carries the seal](../bugs/new-missed-genesis-and-upgrade.md).

## No copy of the seal

No fix exists. The genesis file precedes the group key, so only the founders' signatures connect the two. Once every copy of the seal is lost and the other founders have left,
whatever the real committee can show, strangers can show for a key of their own. The founder must follow both or neither.
`running_founder_joins_after_the_loss_of_every_seal` is expected to fail.
