# A joiner that heard no member stayed ready

**Found by** a model testing the core, on real processes.

**Symptom.** With all members paused, a joiner reported four reachable members and no problem for 40 s.

**Cause.** Only a member with a waiting block probed its peers. Every other node counted open connections.

**Fix.** A joiner or leaver probes them once its final height has not risen for half of the timeout.

**Test.** `joiner_reports_no_quorum_if_the_members_are_connected_but_silent`.
