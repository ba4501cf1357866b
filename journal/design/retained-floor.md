# A floor that outlives the data directory

**Problem.** [Bug 133](../bugs/133-reseated-leaver.md): a former member without its data is seated while it is down, and only `2 f` other share holders remain.

**No rule without stored state can help.** The node sees an epoch that lists it, a bundle for its authentication key, and `2 f` holders that know of no later height. It sees the same if it has served that
epoch long ago, `f` of those holders are dishonest, and the other `f` have missed its end. There its share completes a second certificate or seal. The retirement model prints that path with `--without floor-quorum`.
Answers of members without a share add nothing, since those may have retired and deleted their data too. Its chain node may be catching up, and so proves no more.

| option | verdict |
| --- | --- |
| Derive the share, but sign only blocks until a height is final | The node may be the only reachable correct signer of an old height's receipt, so it could certify a sibling. |
| Refuse a roster with a returning identity, as 0.3.0 did | It needs the table of spent identities, whose removal ended 13 known issues. |
| Seat a returning member only if it has registered | One absent joiner then blocks all churn (P8). |
| `decommission` keeps the floor file | `can_delete_data` also permits `rm -r`. |
| Write `first-start.json` again at the retirement | It names no chain, fails in a read-only directory, and is consumed only at a start, while a retired node may keep running and return. |
| A file of its own beside the list of erased secrets | The backup exclusions of 0.4.0 would not match it, and a restored old floor is the fault that M4 prevents. |
| **One entry in that list** | Chosen. The list is already durable, bound to the chain and the keys, kept twice, and excluded from backups. |

The entry is the pair of the highest floor and whether a share at or above it was stored. Only the greatest pair counts, so merging copies needs no further rule, and a revocation is final for its floor.
A member's entry is revoked, so even a backup of a member's list, against the manual, restores no floor. One in a read-only location counts as revoked, since it would miss later changes, and `migrate` removes that of the old host.

**What remains.** A former member that also loses the list has lost a disk, and counts among the `f` until it has caught up once. A copy of the list that is made while the node holds no share, and restored after
a later membership, is a rollback, like a copy of `first-start.json`.
