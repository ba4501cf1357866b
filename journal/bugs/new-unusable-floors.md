# A correct member with an intact disk had no usable floor

**Found by** a model that tested 0.4.0 on processes. In each case a member refused to decrypt a handoff that it had missed, and one other disk loss of four lost the group key, as in [bug 133](133-reseated-leaver.md).

| trigger | cause | fix | test |
| --- | --- | --- | --- |
| A joiner's `first-start.json` is in a read-only mount, as in a Kubernetes Secret | The file gave no floor, since it could give one again to a later data directory | It gives its floor. The list of erased secrets already refuses a second import | `read_only_first_start_file_gives_a_floor_without_any_peer` |
| A member's identity of 0.3.0 names a later first epoch than the one that seats it | Its initial key implied the floor of that epoch, which was then stored | An initial key implies 0. A stored floor beyond the newest log is replaced, and then erased | `absent_member_with_a_future_floor_completes_a_quorum`, and the unit tests of `keys.rs` |
| A member retired under 0.3.0, kept its data, and is seated while it is down | It had no secret that implied a floor | The conversion of a directory without a share stores the floor 0 | `conversion_gives_a_floor_only_to_a_directory_without_a_share_from_before_floors` |

**Why 0 is safe there.** The floor guards the locks of epochs whose shares an authentication key decrypts, and no sharing of 0.3.0 is such. A restored backup of that release derives no share that the list has as erased.

**Why a future floor is not simply lowered.** A node's log can also be behind a true floor: after a deletion that keeps the floor, lagging and dishonest peers can hold it in an old epoch. So the replacement needs what justifies a
floor anyway: a share that the node still holds, or its catch-up.

**Cost.** A read-only `first-start.json` that the operator leaves in place gives the floor 0 again if the list of erased secrets is lost too. That is then a rollback, and the node warns at each start until the file is gone.

**What remains.** A directory that 0.4.0 has already left with no share, and with no floor or a future one, needs `q` other share holders once. So does one whose conversion crashes between the format file and the floor; in the other order, 0.3.0 could find a secret that it refuses. Its journal cannot replace them, since one that was begun after a deletion looks the same.
