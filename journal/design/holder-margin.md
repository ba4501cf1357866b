# How many members keep a part

**Problem.** [Bug 134](../bugs/134-corrupt-bundles.md): `f + 2` holders made two corrupt files fatal beside `f` faults, although a corrupt public file is no fault. No finite number of holders
survives every corruption, so the question is how many, and at what cost. All figures are computed, for a third absent and no leavers.

| option | margin at 64; 400; 1,000 | completions per member at 400; 1,000 | verdict |
| --- | --- | --- | --- |
| 0.4.0 | 2; 2; 2 | 51%; 50% | |
| No parts | 22; 134; 334 | 100% | The handoff of 1,000 needs 300 MB per member again. |
| Fetch the skipped parts after the Activate, while a receiver claims no share | 2 until that ends, and then as without parts | 100%, half of it later | The margin is smallest just after the handoff. At 1,000 it adds 133 MB per member to links that the handoff has just saturated, and a false claim decides whether it runs. |
| `2 + n / 32` | 4; 14; 33 | 55%; 55% | A committee of 64 still has a quarter of the margin of one of 63, where the bytes do not matter. |
| `n / 10` | 6; 40; 100 | 65%; 65% | Handoffs of these sizes already carry over on shared hosts. |
| **`15 + n / 64`** | **16; 21; 30** | **58%; 54%** | Chosen. The margin never falls as a committee grows. |

## Which members become the further holders

An endorsement names no version, so a dishonest proposer can combine those from before and after an upgrade. If the two versions let different members skip a part, such a quorum could lack
a correct verifier. So the new sets are subsets of those of 0.4.0.

Shortening each set at its end was the first plan. By hand, the eight windows of 332 of 667 members nearly coincide in two groups, so about 20 members would have skipped nothing. With a third absent the
ceremony needs every member, and would have taken 60% longer. Each part now drops the candidates that skip the most parts. Every member of 1,000 still skips three, or two with 100 leavers.
