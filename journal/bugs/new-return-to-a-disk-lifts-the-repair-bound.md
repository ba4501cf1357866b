# A return to the original disk lifts the bound on repairs

**Found by** a model that tested [the bound](new-discarded-disks-hold-a-quorum.md) on four processes, in 2 of 2 runs. It is open, and no release has it.

**Symptom.** After the seal, three members in turn run on a temporary disk, are repaired, and return to their original disk. Each is ready before the next starts. After 35 s, the temporary disks interpolate both live polynomials.
Without the returns, the second member gets no share.

**Cause.** The loss of the fresh key is the only record of a repair, and the original disk still has that key.

**No fix was attempted,** for lack of time to test a change of the protocol. The candidates:

| option | limit |
| --- | --- |
| List the repair beside the identity file, like an erased secret | Covers a return on the same host only. |
| A helper stores its receivers, and refuses a request that names one of them as a helper | Any two quorums share a correct member, unless it has lost its disk since. It needs a stored format, and a refusal that tells the receiver whom to omit. |

**Test.** `at_most_f_members_are_repaired_if_one_returns_to_its_original_disk`, which is expected to fail.
