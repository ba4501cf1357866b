# A reseated leaver could never derive its share

**Found by** a model that tested ceremonies on processes.

**Symptom.** One of four members retired, and deleted its data. A roster seated it again while it was down, and another member lost its disk. The group key was lost. Release 0.3.0 survives that.

**Cause.** The floor (M4) was lost with the data directory, although the protocol had allowed that deletion. A new one takes `q` other share holders, and two were left.

**Fix.** The list of erased secrets, which is outside the data directory, also has the floor. It is revoked before a share at or above it is stored, and a start restores one that is not revoked. So a
former member keeps its floor, and so does a joiner that loses its disk before its first share. A member's lost disk still takes the floor. [The design](../design/retained-floor.md) says why no rule without stored state can work.

The first version listed a floor before it wrote the file. After a crash between the two, the start restored a floor with other content than the interrupted write had. That was harmless, but the write was no longer atomic:
two of 2,000 `disk-losses` seeds reported it. The list now follows the file, and both pass.

**Cost.** 32 bytes in that list, which earlier releases ignore. It is written twice more when a member derives a share that it had missed, and once more per epoch on a node outside the committee.
A node that retired under 0.4.0 needs one start of this version before its data is deleted.

**Tests.** `leaver_that_deleted_its_data_and_is_seated_while_down_completes_a_quorum` on processes; `secrets/floor_tests.rs` in `pelagic-storage`; and
`returning_member_with_only_its_retained_floor_commits_no_second_seal` in the simulator. The retirement model has that deletion with and without an anchor.
