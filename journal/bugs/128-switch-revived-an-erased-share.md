# 128: The switch from 0.4.0 revived an erased share

- **Found by** a model testing [the fix](128-listed-live-share-was-erased-at-the-switch.md) that caused it, on processes. No release has it.
- **Symptom.** A validator's first start after the switch failed. In two cases a later start then kept a share that the protocol had erased, and removed it from the list (ST13). First, the operator extracted a backup of the preceding epoch over `data/`. Second, the operator moved `data/` aside, ran this release on an earlier backup through a handoff, and restored the first directory.
- **Cause.** The exception assumed that a directory with the record of a switch has only the secrets of the switching process, and that this release erases nothing before it has seen that record.
- **Fix.** The exception covers no ceremony below that of the share which the record's certificate names, or without that share, below the certificate's epoch. And every erasure adds the entry that ends it.
- **Rejected.** The floor as the bound: it rises when the next share is stored, while the former one still signs. The epoch alone: a carry-over keeps an older share in use. Adding the entry at every start: one on an empty mount point would cost the listed live share.
- **Remainder, by reading.** A backup that is extracted over such a directory can still revive a share from a refresh of the switch's epoch, if the directory lacks the certificate's share. So can 0.4.0, if it is made to run again after its switch.
- **Tests.** `switch_from_0_4_keeps_only_the_listed_share_that_is_in_use`, `directory_of_a_switch_revives_no_share_that_its_copy_has_erased`.
