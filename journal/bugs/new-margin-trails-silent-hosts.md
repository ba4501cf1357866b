# The margin counted silent hosts for a minute

**Found by** a model testing [the margin](new-margin-counts-stopped-nodes.md), on real processes.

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

**Still open.** A single silent host of 400 waits for its turn, for up to 50 s. A cycle of 10 s was built, which takes 40 probes per second instead of 8. Two devnets
of 22 members and 3 joiners ran side by side, twice, in the test profile on a loaded machine:

| probes per second | datagrams per second and member | core-ms per height and member |
| --- | --- | --- |
| 8 | 100, 100 | 8.7, 7.4 |
| 40 | 153, 154 | 10.5, 9.6 |

That is 20 to 30% more processor time, where [packed hosts](../design/datagrams.md) already lack it for P6, to correct a margin of about 133 by one. It was not kept.
Certificates cannot replace the probes, because a bitmap lists only the fastest voters. Another member notices the failure within seconds, but telling the rest needs a new message.
`each_of_399_peers_is_probed_within_ten_seconds` is expected to fail.
