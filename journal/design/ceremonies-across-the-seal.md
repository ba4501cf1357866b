# Ceremonies across the seal

## Problem

A CarryOver abandons a running handoff, so a committee that needs longer than the lead never changes. And no refresh follows the Open of a handoff, so a disk that is lost then has no share for up to
30 minutes ([bug 145](../bugs/145-slow-share-replacement.md)). Both remedies were tried in the design model ([patch](ceremonies-across-the-seal.patch)). **Neither is in the product, and neither ran in the simulator.**

## Resuming a handoff

A later log decides an entry that names the handoff's Open again. So a member that has jumped into that log still learns it, and a CarryOver keeps its encoding.

| rule | without it |
| --- | --- |
| A CarryOver is no evidence against a handoff; only the next Open is | The receivers erase their keys and ciphertexts. The dealers still hold the acknowledgements, so the Activate **loses the group key** |
| A final height of a later epoch erases no key of an earlier log | The same, after six entries |
| No other Open lies between the handoff and its resumption | The same, after eight |

With all three, `ceremony --resume` found no violation: in all 150,117 states of ten entries with synchronous members, and on random paths of 10 million states with two asynchronous members, a disk loss,
three restarts and a corrupt file.

**Wrong guess.** The model first passed without the first and third rule. It took the acknowledgements from the disks at the time of the Activate, so an erased key only prevented that entry.

What stands in the way is not safety:

- By the third rule, a suspended handoff excludes every refresh. So the shares of a carried epoch would not move, and the first request after a disk loss discards the work anyway.
- The chain submits its roster again after a carry-over, and may change it until the lead. The resumed handoff is valid only for the same members, and could not be activated before then: 5.5 hours later by default.
- The first two rules keep keys that S10 now erases, and a would-be joiner could not retire until another ceremony has ended.
- Release 0.4.0 erases on the CarryOver, so only an Open of a new version could be resumed.

So it would serve only epochs that are shorter than a ceremony, where no refresh ends either.

## A refresh after the seal

The log that follows a handoff decides a refresh of the ending epoch's sharing, whose committee deals and endorses it. The sealed log cannot, since S11's checkpoint excludes it.

| rule | without it |
| --- | --- |
| Erasure orders the sharings by their first epoch, and only then by position | The refresh's first final height erases the next epoch's shares, and **loses the group key.** In the other order, the refreshed shares are never erased |
| So does the floor | An absent member can no longer decrypt its share of the next epoch |

With both, `ceremony --late-refresh` found no violation in the same two searches; the exhaustive one has 162,735 states. The retirement and recovery models were not extended.

**The two remedies do not compose.** With both, the search fails after eight entries: the first epoch of a resumed handoff is not known at its Open, so a late refresh of the carried epoch outranks it.

The product needs more than the model shows:

- The names of shares, keys and floors hold only a position. They would need the epoch, which is a new stored format, and the Open a new kind.
- The dealers, the endorsers and the voters of an entry are one committee everywhere: in the session, the candidates, R3's check, S15 and the simulator's checker.
- A lost disk needs two refreshes, since it has lost the next epoch's share too. A loss while the handoff runs still waits for the seal.

It did not fail, but a [repair of the one share](share-repair.md) needs none of this, and was built instead.
