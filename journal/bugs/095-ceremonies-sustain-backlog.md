# Ceremonies that could not finish sustained a backlog

**Found by.** The seed search; a model testing the transport reproduced it with real processes.

**Symptom.** Four members, one of them down, have no UDP and links of about 120 kbit/s. Real p99 was 4.1 s, and over half of
the simulated heights were late.

**Cause.** The rate only spaced whole responses. A completion of 19 kB left at once and filled the link for 1.3 s, and the
next one followed before that backlog had drained.

**Fix.** Below 32 kB/s, each Background stream writes one segment at a time at the braked rate (T11). A download's timeout
then expects half of that rate from its source. No message changes.

These are ten simulated seeds of 240 rounds, on links that certification uses to 75%.

| option | late | highest latency |
| --- | --- | --- |
| before | 56% | 7.4 s |
| writes at the upload rate, or two thirds of it; that rate rises when a ceremony ends, so the rest of a response left at once | 6.7% for two thirds | 6.8 s |
| **writes at the download rate** | 0 | 1.66 s |
| also half the minimum rate; only 5 of 10 handoffs then ended within a lead of 100 s, instead of all | 0 | 1.53 s |

The first version paced at all times. A model that tested it found that jitter on unlimited links also holds the brake at its
minimum, so a member that the quorum needed caught up in 70 to 82 s instead of 5. Pacing now applies only around a ceremony,
and not in a stall (`minimum_rate_applies_within_a_response_only_around_a_ceremony`).

Requests for byte ranges would also protect a slow recipient from a source that sees no queue. They need a new wire
version, and were not built.

**Test.** `ceremonies_on_the_slowest_links_keep_finality_within_its_limit`,
`handoff_on_the_slowest_links_ends_within_a_lead_of_100_seconds` and `background_stream_keeps_its_rate_until_the_limit_ends`.
Real processes ran at 85% and with 2% loss, which leaves about the minimum rate. The first version passed 3 of 3 runs. With the
limits above, 4 of 8 passed, and 3 of 5 without the exception for a stall; the failures had the slowest calibrated links. So at the minimum rate,
a stream writes half of it while finality lags. Then 7 of 8 passed, with a p99 of 1,225 to 1,581 ms, and one had 2,129. Overload seeds 44, 582 and 2298 pass again.

**Cost.** A ceremony on such links takes longer. With epochs of 48 s, the ten seeds completed 16 ceremonies before, and now none.

## The rest of a response left at once

That one run in eight had 3 of 201 heights late. The simulator seemed not to show it, but its test ran only seed 0, and 30 of 100
seeds failed. Pacing ended 15 s after a ceremony. Dealers serve for those 15 s, and a completion takes 10 to 19 s, so its rest then filled the link.
Pacing now ends after 60 s.

| pacing after a ceremony | seeds above 1% | highest latency |
| --- | --- | --- |
| 15 s | 30 of 100 | 4.8 s |
| 30 s | 3 of 40 | 2.7 s |
| **60 s** | 0 of 40 | 1.65 s |

**Test.** `ceremonies_on_the_slowest_links_keep_finality_within_its_limit` runs ten seeds. Real processes kept the p99 in 4 of 4 runs, with 1,389 to 1,856 ms; 3 of their 804 heights took up to 2.2 s.

**Cost.** Where jitter holds the brake at its minimum, a member that the quorum does not need catches up slowly for 45 s longer.
A tester also measured that the halving slows a handoff from 30–41 s to 56–71 s, on jittery routes above `max_round_trip`.
It was kept: without it, the highest latency of this test in 20 seeds rose from 1.65 to 2.14 s.
