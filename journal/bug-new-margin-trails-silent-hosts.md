# The margin counted silent hosts for a minute

**Found by** a model testing [the margin](bug-new-margin-counts-stopped-nodes.md), on real processes.

**Symptom.** Ten of 31 hosts failed without closing a connection. Unless the operator ran `pelagic members`, the margins were up to 7 after 30 s,
and 0 only after 55 s. One wipe in that time lost the group key.

**Cause.** The transport's probes noticed each failure, but the margin accepted any open connection, also an idle Background one.

**Fix.** The margin counts only the peers with a Certification connection that have left no probe unanswered on both media. A cycle of probes
takes 50 s at 400 members, so the first silent peer starts one of 4 s. By calculation, `k` of 400 failures are all noticed in about `50 / k + 11` s.
In the same case with 31 processes, every margin was 0 after 10 s, in one run.

| other option | why not |
| --- | --- |
| Probe for each request of the status | It would take 1 s, and every scrape would poll 399 peers. |
| Always probe everyone every 5 s | That is ten times the probes, also on links that are full. |

**Cost.** One more cycle of probes after a failure, at most every 15 s. A congested node omits it, and needs 25 s for its usual cycle.

**Tests.** `margin_excludes_a_silent_member_without_a_request_for_the_members` and `silent_host_causes_one_probe_of_every_peer_within_five_seconds`.

**A regression.** A model testing the fix saw a margin of `-q` on a candidate, which is a guest and has no Certification connection. A node outside the committee
now accepts a Background one. The test is `node_outside_every_roster_reports_the_margin_of_the_members`.
