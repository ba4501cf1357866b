# K10 found no confirmed completions after a dealer's restart

**Found by** a model reading the handoff rules ([handoff-review.md](../reviews/handoff-review.md)), and reproduced in the simulator.

**Symptom.** Of 16 members, 5 dealers equivocate, and one correct dealer restarts after it has completed. No draft is replaced, so
each member downloads every draft's items.

**Cause.** A completion has fresh randomness, so the restarted dealer announced another. Its first one was then listed by only
`q - 1` correct members, and its second by one.

**Fix.** A dealer stores its completion as the blob `own-completion` before it announces it. After a start it verifies that blob
against its dealing, and announces it again. Without an intact one, it completes anew.

| seeds 1, 2, 3 | seconds | bytes, relative to `f` absent |
| --- | --- | --- |
| no restart | 11.8, 11.1, 11.3 | 2.3, 2.3, 2.4 |
| a restart, before the fix | 27.8, 27.8, 29.8 | 5.9, 6.1, 6.5 |
| a restart, after it | 14.4, 11.7, 12.4 | 2.9, 2.5, 2.6 |

**Cost.** One synced write per dealer and ceremony, before its announcement. Earlier versions ignore the blob.

**A first schedule that failed to show it.** The coalition did not announce its items again to the restarted dealer. That member then
proposed the correct dealers alone, and its draft ended the handoff.

**Test.** `equivocating_dealers_do_not_multiply_the_downloads_after_a_correct_dealer_restarts` in the simulator's `audit/equivocation.rs`.
