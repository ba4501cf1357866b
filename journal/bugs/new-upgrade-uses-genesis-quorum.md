# An upgrade used the thresholds of the genesis committee

**Found by** reading, after committees could change their size.

**Symptom.** A committee that had shrunk from 7 to 4 never switched: it needed 5 prepared members. One that had grown from 4 to 16 would have switched with 3,
which leaves neither wire version a quorum, and two dishonest members could have made any node leave.

**Cause.** The node passed its genesis committee to the switching rule. The simulator passed the current one, so no seed saw it.

**Fix.** The rule takes no committee. Each list of members, and each certificate, gives its own thresholds.

**Tests.** `committee_that_is_smaller_than_the_genesis_quorum_switches_its_wire_version`, `each_committee_has_its_own_quorum` and `evidence_needs_the_weak_quorum_of_its_own_committee`.
The devnet of the first logged `upgrade_overdue` with the former binary.

## The next binary's host checks

A node now announces an upgrade only if `node --check-host` of the next binary passes. `validator_keeps_running_if_the_next_binary_would_refuse_its_host` was an expected failure.
The switch from 0.3.0 is still that release's decision.
