# Review of the identity life cycle

A model that wrote neither [the rules](../design/identity-life-cycle.md) nor their models attacked M3 to M5 on paper, before their code existed.
It found no fork or loss within the fault bound. It ran nothing.

## M3: is the permanent exposure a reason to keep initial keys?

A dishonest proposer can omit `f` present members from an Open, so it chooses whose `identity.json` decrypts that sharing.

| design | shares of one superseded sharing that a moving coalition of `f` per epoch can collect |
| --- | --- |
| 0.3.0 | `f` dishonest; `f` inherited keys, while the next sharing lives; any member that has not yet erased |
| authentication keys for joiners, inheritance for others | the same, and 40 more, forever |
| authentication keys for all absent receivers (M3) | `f` dishonest; `f` authentication keys, forever; any member that has not yet erased |

My first conclusion was that M3 fails: `2 f` and one lagging member are `q`. But 0.3.0 has the same bound, since a proposer can force `f`
inheritances too, and the `Erasure` invariant has always left out members that have not caught up. M3 keeps that invariant, and the mixed
design breaks it. **What M3 does change is the time:** the second `f` need not be corrupted within an epoch, and old backups of
`identity.json` suffice for them. Stealing the key still takes `f + 1` members that are dishonest or have not erased, where 0.3.0 took `q` once
the absent members had returned. So a leaked identity counts as faulty in each sharing that used it, and the documents must say so.

An alternative keeps 0.3.0's secrecy without a table: keep initial keys, and let the chain seat each identity only once. `q` chain nodes can
already seat keyless joiners, so they gain nothing. It was not built. It needs a new signature for every return, a rule in every chain's
adapter, and the inherited key's readiness condition.

## M4

| attack | result |
| --- | --- |
| A retired member without data asks `f` dishonest and `f` lagging members for a floor. | Fails. `f` other correct members signed the handoff height's receipt, so only `2 f` can deny it. |
| `data/` is rolled back to before the share was stored. The old floor then lets the authentication key derive an erased share from a bundle that a dishonest peer kept. | Needs a test: the list of erased secrets must refuse a replaced floor, as it refused the initial key. |
| `data/` of 0.3.0 is restored after later handoffs, and rule (e) infers a floor from its secrets. | The same: the list must apply before (e). |
| A backup of `keygen`'s directory holds the floor 0 and the launch key. | As with `initial-key.json`, but it now opens every sharing that omitted the member. The documents must exclude that file. |
| Returning members delete their data, register and are seated without ever starting. | They have no floor, and count among the `f`. The runbook must start the node before it registers. |

## M5

Leaked vote keys of `q` founders can forge endorsements and vote quorums in log 0, and late founders then commit to them. That gives at most
`f` launch signatures, and `f` from dishonest founders, so no decision.
