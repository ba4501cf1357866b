# 128: The upgrade erased a live share that 0.4.0 had listed

- **Found by** the model that fixed the [first part](128-decommission-of-a-copy-erased-the-live-share.md), which left it open. Another reproduced it on processes.
- **Symptom.** Two of four operators had run 0.4.0's `decommission --force` on a copy. The switch to this release, from 0.4.0 or 0.3.0, erased both shares, and the group key was lost.
- **Cause.** The list of erased secrets had the live share, and a start erases whatever it lists. The switch starts all members at once.
- **Fix.** The first start after a switch from wire version 8 or lower to a higher one removes the directory's secrets from the list, and then adds an entry that ends this exception ([design](../design/erasing-commands.md#a-list-that-040-has-written)).
- **Cost.** One entry in the list, of the existing format.
- **Not covered.** A start without the record of a switch: a restart of 0.4.0 itself, or this release started by hand. Its files equal those of a restored volume snapshot, whose share must be erased.
- **Tests.** `switch_from_0_4_keeps_a_listed_share_and_a_later_restore_revives_none`, `switch_from_0_3_keeps_a_listed_share_only_if_it_skips_0_4`.
