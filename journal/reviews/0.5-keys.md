# Review of the fixes to floors, holders and refreshes

A model that did not write them reviewed the fixes of bugs 133, 134, 144 (the leaving archive) and 145, and of the [unusable floors](../bugs/new-unusable-floors.md), and tested them on processes for about half an hour.

## Found

| find | state |
| --- | --- |
| [Three new ways](../bugs/new-floors-for-wiped-members.md) in which a wiped member derives a share that it had erased. Each showed twice, and not in 0.4.0 or without its trigger | Two are fixed. A stale list on an earlier host is open |
| [A move back](../bugs/new-move-revoked-the-retained-floor.md) brought bug 133 back | Fixed |
| The simulator's seed 1461, an `overload` one, had 74 of 5,662 heights above 2 s. That ended `check-mutations` before its first mutation | Not fixed or bisected. It has no refresh or disk loss. Seeds 0 to 1999 pass on a later commit, probably only because their schedules changed. All 69 mutations were detected |

## Held

| search | runs | result |
| --- | --- | --- |
| A live upgrade from 0.4.0 in a divided handoff of 64: with 12 absent before any endorsement, and with 21 absent after two. Then 21 disks are lost, and the absent members return | 2 | The handoff ended, finality resumed, and the transcript verified |
| Four disk losses among 10 members, three of them of one member, beside a dishonest member and one that is paused for 8 or 14 s at a time | 2 | Each was repaired in 9 to 33 s. The 99th percentile of finality stayed below 90 ms |
| A leaver is migrated once, decommissioned, seated while down, and retires again | 1 | It completed a quorum, and afterwards neither host derived that share |
| The scripts of 133, of the leaving archive, of the second refresh, and of the three unusable floors | 1 each | Passed |

Not tried: the script of 134, an upgrade while an Activate is locked, refreshes with more than 10 members, and wrapped floors.

## Changed tests

| test | verdict |
| --- | --- |
| The counts of completions in `protocol/parts.rs` | They follow from the new margin, and are as tight as before |
| `member_of_a_quorum_skips_...` | Weaker: it lost its upper bound, and permits 2 with leavers. That is a cost. The test of holders beside it is stricter |
| `safety/refreshes.rs`, the part model and the retirement model | Stricter |
| The unit tests of `refreshes.rs` and `keys.rs` | They state the new rules |
| `crashes/migrations.rs` | It ignores only the one floor that a conversion adds, and still detects each lost secret |
| The K12 pattern of `check-mutations` | It applies, and the checker reports P7: no correct receiver stores a bundle |

No document narrows a promise in place of a fix. One guarantee did change, as its design entry says: after 24 repeated refreshes, a member's second disk loss in an epoch waits 15 minutes.
