# The margin counted stopped nodes for a minute

**Found by** a model testing readiness, on real processes.

**Symptom.** Two of seven members lost their disks. After 45 s `share_holder_margin` was still 2, so the runbook allowed another wipe, which lost the group key.
A stopped joiner counted toward its handoff's margin in the same way.

**Cause.** The protocol keeps a peer's claim for 60 s, and does not learn of closed connections.

**Fix.** The node subtracts each counted peer to which it has no connection. A host that fails silently counts until its connections time out.

**Test.** `margin_excludes_a_stopped_member_before_its_claim_expires` in `processes/readiness.rs`.
## Silent hosts

A model testing the fix dropped the packets of 10 of 31 hosts. After 40 s a member's margin was 4 or 5, although its own `/v1/members` showed all 10 unreachable.

The margin now also excludes a peer that has missed that probe, until it answers, and the runbook probes first. Without a probe, the margin still trails a silent
failure by up to a minute; no background interval could be short enough for a gate. The test is
`margin_excludes_a_silent_member_from_a_failed_probe_until_it_answers`.

The first version judged by the last probe, so each new one restored the margin for a second. The same model lost the key that way, and the test now covers it.
