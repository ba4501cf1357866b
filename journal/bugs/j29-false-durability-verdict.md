# J29: the testbed reported a false P4 failure on several hosts

**Found by** `handoff-kills` on eight hosts, in [the runs of 0.4.0](../measurements/where-the-time-goes.md#4-the-fault-scenarios-with-400-validators).

**Symptom.** A census had 55 disks, so every height seemed to have too few copies.

**Cause.** Each host started a fault with `at_phase` by the status of one local validator. One host reached the phase before the epoch carried over, and killed only its own validators.

**Fix.** The first host decides, and the others hold a query open until it has. The verdict is unchanged, and a run on one machine keeps its timing.

**Test.** `first_host_decides_a_fault_at_a_phase_for_all_hosts` in `runner/triggers.rs`.
