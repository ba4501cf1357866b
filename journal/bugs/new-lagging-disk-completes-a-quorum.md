# A lagging member's discarded disk completes a quorum of shares

**Found by** a model that tested [the bound on repairs](new-discarded-disks-hold-a-quorum.md) on four processes, in 2 of 2 runs. It is open.

**Symptom.** One member is repaired. A second loses its disk, and gets a share from a refresh. A third is partitioned while that refresh's first height becomes final, and its disk is replaced once the second is ready.
The three discarded disks interpolate the polynomial, although at most one member was ever crashed or unready. Without the partition they hold two shares.
0.4.0 does the same, in its one run, if the first member was absent from the ceremony instead of repaired.

**Cause.** S20 counted the disks that are lost while a sharing is live. A lagging member keeps its share for longer, as S10 and P7 require.

| option, argued and not built | result |
| --- | --- |
| Erase on a timeout | Loses the group key after a long absence (P7). |
| No repairs | Absent members have the same effect, as in 0.4.0. |
| A member is ready only once `q` others claim to have erased the sharing | Dishonest members claim it falsely, so `f` lagging ones remain. |
| The same, with all others | One crashed member keeps every replaced one unready. |

So only the disk's operator can remove that share. S20 and the manual now say so.

**Test.** `discarded_disks_hold_no_quorum_of_shares_with_that_of_a_lagging_member`, which is expected to fail.
