# A start refused its journal after a power loss and one damaged block

- **Found by** the crash tests of the [mirrored journal](../design/mirrored-journal.md), which recorded the rate as a cost.
- **Symptom.** A power loss tore one file, one block of the other was damaged, and the node stopped although every commit was readable.
- **Cause.** A start must prove that no confirmed commit is missing, by a file that no later write has changed. The proof took a trailer only directly after
  the valid entries, or one entry later. So damage to any earlier entry refused, and in a real journal those are nearly all of its blocks.
- **Fix.** Any valid trailer proves it, together with a valid frame in the file's first two blocks, which a replacement would have overwritten.
- **A mistake on the way.** The first version could then accept the older file's trailer while the newer one's was valid too, and dropped an unconfirmed commit. The existing fuzz test found that. Both trailers now apply in turn.

`PELAGIC_CRASH_SEEDS=0..40 cargo test --test crashes journal::damage -- --nocapture` damages only the first four and last two blocks of each file:

| damage | refused before | refused now | starts |
| --- | --- | --- | --- |
| One block, and a crash during a commit | 459 | 324 | 6,948 |
| Any two blocks | 5,033 | 3,460 | 15,582 |

**Still open:** the damaged block is the last trailer, or holds the only copy because the torn write was a replacement. A damaged trailer leaves the same bytes as two further
commits whose copies are all destroyed, so this layout cannot tell them apart.

| option | verdict |
| --- | --- |
| Write each trailer twice | It needs no new format, but adds half to every journal write, and a power loss that damages one block tends to damage its neighbor. Not built. |
| Start as if the journal was lost | It is what the operator's remedy does, but a start would then forget a confirmed lock without asking, which `reports_the_loss_of_a_commit_and_its_confirmation` forbids. Not built. |

**Tests.** `restores_any_damaged_entry_after_a_power_loss_during_the_next_commit`. `restores_a_damaged_trailer_after_a_power_loss_during_the_next_commit` is expected to fail.
