# 151: One slow host's responses lengthened every timeout, and the last endorsements came 25 s late

- **Found by** a genesis of 400 on 24 hosts with 133 absent, which took 104 s. 90% had endorsed after 78 s, and five members on idle hosts after 88 to 103 s.
- **Trace.** One host lost 51% of its time. In the last 24 s before the last endorsement, about 20 completions arrived that had been sent earlier, and all members together sent two requests. So the items were stuck in
  streams, and nobody asked another holder.
- **Cause.** A timeout adds four times the lateness of the last 12 responses, which never expired. The last responses of a ceremony come from its slowest sources, so a lateness of 20 s gave a timeout of over 80 s on an idle link.
  The trace has counts but no timeouts, so this is inferred from them and from the code. A handoff has the same rule.
- **Fix.** The lateness counts only up to the time that the missing bytes take at the average rate of the downloads so far. A queue on the own link cannot last longer.
- **Test.** `late_responses_extend_a_timeout_only_by_the_time_that_the_missing_bytes_take`. The cluster run was not repeated with the fix.

| option, not built | why |
| --- | --- |
| Count the 12 latest requests instead of the 12 latest responses | The slow host's dealers also announce last, so its items are the latest requests too. |
| Let the samples expire | A saturated link delivers nothing for as long. |

**The rest of that genesis.** The Open took 22 s: 8 s to start and recover, 4 s of registrations, and the window of `4 W` = 9 s for the absent founders. The slow host then needed until second 81 for its uploads and proofs.
The earlier runs of 60 and 93 s had other hosts, so they show no regression by themselves. Why the streams stalled for over 20 s after the saturation is not known.
