# Two corrupt files lost the group key from 64 members on

**Found by** a model that tested ceremonies on processes.

**Symptom.** 21 of 64 members missed a handoff. Then 21 holders of one part lost their disks, and one bundle was corrupt at the other two. 42 shares remained, and the quorum
is 43. With 61 members, the same faults lose nothing.

**Cause.** A divided ceremony (K12) kept each part on `f + 2` members of a quorum, at every size.

**Fix.** It keeps it on `f + m`, where `m` is `15 + n / 64`. That starts at the 16 correct holders that R3 guarantees with 63 members, so dividing no longer lowers the margin.
[The design](../design/holder-margin.md) has the options.

**Cost,** computed for a third absent. A member downloads 14% more completions at 400 members, 8% more at 1,000, and 61% more at 64. With the most leavers, the busiest of 1,000
downloads six parts instead of five. Nothing changes while every receiver is present.

**Tests.** `absent_members_return_after_the_loss_of_f_holders_and_corrupt_files_at_two_more` in the simulator's `protocol/parts.rs`, and those in `pelagic-safety`'s `parts.rs`.
The part model now has a margin of 3, and two corrupt files at once.
