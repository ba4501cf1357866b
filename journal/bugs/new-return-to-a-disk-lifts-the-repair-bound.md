# A return to the original disk lifted the bound on repairs

**Found by** a model that tested [the bound](new-discarded-disks-hold-a-quorum.md) on four processes, in 2 of 2 runs. No release had it.

**Symptom.** After the seal, three members in turn run on a temporary disk, are repaired, and return to their original disk. Each is ready before the next starts. After 35 s, the temporary disks interpolate both live polynomials.
Without the returns, the second member gets no share.

**Cause.** The loss of the fresh key was the only record of a repair, and the original disk still has that key.

**Fix.** [Each helper records its receivers](../design/repair-records.md), and answers no request that names one of them as a helper (S20).

On four processes, the former build put three members' shares on temporary disks in both runs, one with a copy of the whole identity directory. This one repairs only the first in all three runs; in the third, every record was corrupted before a restart.

**Not fixed.** A helper whose `secrets/` are restored from a copy has the key without the later records. If that holds for all correct ones among the `f + 1` helpers that two requests share, a receiver that has returned helps again.
Those copies hold shares themselves, and the manual forbids them.

**Tests.** `at_most_f_members_are_repaired_if_one_returns_to_its_original_disk`, and those of `repair_records.rs`. There, `at_most_f_members_are_repaired_if_the_helpers_are_rolled_back` is expected to fail.
