# An old floor and one lagging peer yielded an erased share

**Found by** a model that tested the fix of [bug 133](133-reseated-leaver.md) on processes; [this case stayed open](new-floors-for-wiped-members.md). No release has it.

**Symptom.** A leaver returned to an earlier host, or with an old list of erased secrets. One peer that lagged in its former epoch sufficed for it to derive its erased share again (ST12). A read-only `first-start.json` did the same after the loss of both volumes.

**Cause.** A floor alone permitted the derivation, although any stored floor may be an old copy.

**Fix.** While it recovers, a node derives with its authentication key only once `q` members of that epoch, with itself, have answered its poll with no longer log. That is the evidence on which it would sign.
The rule does not ask where the floor came from, so it also covers an earlier host that has kept its data, which 0.4.0 did not. It only delays a step, so the retirement model's invariants hold unchanged.

| whose answer counts | verdict |
| --- | --- |
| `q - 1` other share holders | Two absent members and `f` lost disks leave `q - 2`, so bug 133 would return. |
| `f + 1` other share holders | Always live, but one dishonest member and `f` lagging ones defeat it at any size. |
| Any `q - 1` others | Other leavers without their data would count, and they are no faults. |
| **Holders, and members whose floor lets them derive that share** | Chosen. The answer now has the floor. A leaver's retained floor is above the sharing, and a wiped one has none. |

**Cost.** Up to 13 bytes per answer, in wire version 9. A returning member that missed a ceremony waits for a quorum before it derives its share, which it could not use earlier.

## What remains, and why

With `q - 1` other members that are dishonest or have missed the epoch's end, the share is derived, and it completes a second seal. Unless the lagging ones have seen that end certified, that takes all `f` dishonest members, so the old floor is fault `f + 1`.

No rule prevents it while bug 133 stays fixed. Let a node start from what survives the deletion of `data/`, beside `2 f` holders that know of no later height. It must derive the share and serve, since the other `f` may have lost their disks.
Now run that twice from the same state: first with `f` dishonest members and one half of the correct ones, then with the same dishonest ones and the other half. No correct member is in both runs, so neither run can notice the other.

| way out, argued only | verdict |
| --- | --- |
| The first run may not retire until `q` others of that committee have moved on | One committee with `f` dead members then keeps a leaver for good. |
| A host without a list announces itself to the `q` members that give it a floor | It covers an earlier host, but no copy of a list. Every later committee must learn it, which is the table of identities again. |
| The retained floor expires, or covers only the next epoch | A chain can seat a leaver at any later time, so bug 133 returns. |
| No retained floor, as in 0.4.0 | That loses the group key by ordinary faults. |

**Tests.** `former_host_without_data_derives_no_erased_share` on processes, which was expected to fail. In the simulator, `returning_member_with_an_old_floor_derives_no_share_beside_a_lagging_member`,
and `two_absent_members_without_any_share_complete_a_quorum_together` for the first row. `returning_member_with_an_old_floor_commits_no_second_seal_beside_a_dishonest_member` is expected to fail.
