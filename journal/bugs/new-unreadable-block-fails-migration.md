# One unreadable block failed every migration, after the fence

**Found by** a model testing upgrades, by reading. The fault `BAD_SECTOR` reproduced it on processes.

**Symptom.** `migrate` fenced and stopped the validator, and then failed on each attempt. A failing disk is a usual reason to migrate, and a fenced node repairs nothing.

**Cause.** Only the secrets were read before the fence, and any read error ended the stream.

**Fix.** An unreadable block in `history/`, or in a blob [that peers have](new-migration-erases-unreadable-evidence.md), is sent as zeros, with a warning. A running validator counts it as corrupt too, and fetches it from its peers.
Every other file is read before the fence, so its error leaves the validator running.

| other option | why not |
| --- | --- |
| Read every file before the fence | It reads the archive a third time, and the validator still could not leave a disk that accepts no repair. |
| Omit the whole file | One block would cost the whole history. |
| Send zeros for the journal and the rosters too | No peer has them, the error may be transient, and the original is erased afterwards. |

**Cost.** The holes of a damaged file are sent as zeros too, and take space on the new host. A transient error costs the new host a download.

**Test.** `migration_carries_on_without_unreadable_public_blocks_and_fences_nothing_for_other_ones`.
