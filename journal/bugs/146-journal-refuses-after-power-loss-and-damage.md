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

## A damaged trailer

A damaged trailer left the same bytes as two further commits whose copies are all destroyed. But any append overwrites *two* blocks, so a verifiable older frame in either one proves that none has ended.

| option | verdict |
| --- | --- |
| Write each trailer twice | It adds half to every journal write. Not built. |
| Start as if the journal was lost | A start would forget a confirmed lock without asking, which `reports_the_loss_of_a_commit_and_its_confirmation` forbids. Not built. |
| Fill the files with frames instead of zeros | Each replacement would have to fill its file again, on the critical path. Not built. |
| **Use a frame that the last pass over the file has left, and write an empty one only where there is none** | Chosen. A snapshot of several blocks gets one in front too, since damage to it left no valid frame in the first two blocks. |

**A mistake.** That snapshot first had the kind of any entry. If a torn write kept the file's old first block, a start appended the snapshot to that block's outdated records.
Seeds 13 and 20 of the crash tests found it, whereas CI runs three. It has its own kind now (`large_snapshot_without_its_first_block_is_not_appended_to_an_old_entry`).

400 seeds then showed 3 of 82,190 starts that dropped the unconfirmed commit although its trailer was valid, because a start applied at most two trailers. It now applies all (`follows_trailers_through_three_commits`).

**Cost.** A third block per write in a process's first pass over a file, and for a commit or a former frame of over 4 KiB: 18 of 20 small commits in the first pass, and none in the second. No further write or sync. Latency was not measured.

With 450 seeds, the command above then refused 1,152 of 92,537 starts after one block and a crash (1.2%, from 4.7%), and 27,590 of 235,110 after any two (12%, from 22%). Terminators add blocks to damage, so the totals differ.

**Still open:** the torn write was a replacement, and the damaged block holds the only other copy. Those records are gone, and only a third copy would help.

**Tests.** `restores_any_damaged_entry_after_a_power_loss_during_the_next_commit`, `restores_a_damaged_trailer_after_a_power_loss_during_the_next_commit`, `restores_any_block_of_a_large_snapshot_after_a_power_loss_during_an_append`,
and `one_damaged_block_after_the_entries_is_harmless_and_two_reveal_a_lost_append`. `restores_a_damaged_entry_after_a_power_loss_during_a_replacement` is expected to fail.
