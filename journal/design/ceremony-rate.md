# A ceremony's rate: spare capacity, and no starvation

## Problem

[Bug 151](../bugs/151-ceremonies-starve.md). The pacing had five rates that bounded each other, and a brake that every member applied for one slow host. Traced runs of 400 members on 16 hosts of 4 cores, each
with 17 members, showed what delays heights and what delays the handoff. Latencies are each height's worst, in ms.

| phase | per member | latency |
| --- | --- | --- |
| before the lead | | 410 to 540 |
| invitations and registrations | 85 to 220 small messages per second | 450 to 720 |
| announcements and dealings | 90 messages and 20 dealings per second | 470 to 920 |
| completions | 0.55 MB/s, with hosts 62% busy | 410 to 580 |
| the first scrub of 33 MB of bundles, on a host with 62% stolen | | up to 1,007 |

So small messages hurt more than bytes: each wakes two protocol threads. And most members had their dealings 15 s after the Open, while single ones took 35 to 85 s at 2 to 13 dealings per second. With exactly `q` members, every dealer awaits them.

**The limit.** That handoff took about 108 core-s per host, or 33 s of the cores that certification leaves, and 108 s on a host with 58% stolen. No pacing reaches 28 s there. On real processes at 200 members, 51% of a member's time
was arithmetic, 35% the protocol thread and 13% the Background lane. The arithmetic is mostly the proofs' multi-scalar multiplications, in which no large saving was found.

## Changes

The simulated figures use the model arithmetic. The machine was shared, which does not affect them.

- *Stalls:* 31 members on 6 hosts, a lead of 24 s, 66% stolen in stalls of up to 220 ms.
- *Slow links:* `first_handoff_on_links_with_little_spare_capacity_…`; the median and the highest of the seeds' worst heights.

| change | result |
| --- | --- |
| All-to-all messages take 20 kB of the rate per peer, and registration starts earlier | On the cluster, 35 to 90 messages per second, and the Open 1 s after the lead instead of 5.6. |
| The plan uses 0.6 of the lead; the catch-up, the deadline's rate and the lag brake are deleted | 84 members, a lead of 60 s, with 0.5 of the lead: 30.2 s instead of 34.5, at an equal p99. |
| Up to three times the plan while the latency is as before | The same run: 23.5 s, at a p99 of 403 ms instead of 429. It did not engage on noisy hosts. |
| Only a standing queue takes the needed rate | Stalls: 19 of 20 seeds hand off instead of 13, and the runs last 16.3 s instead of 19.7. The p99 is unchanged, so that braking had gained nothing. |
| The window holds the dealings of the needed rate, and no queue takes the rate of all dealings in 40 s | They address the single slow members. Only unit tests show them. |
| Proofs yield to a lag, and to the own acknowledgements and completion; they wait for batches of 600 kB | Likewise. On saturated hosts a handoff had delayed heights by 4.8 s. |
| The held rate rises by 3% below the needed one | With stalls of up to 160 ms, one of 20 seeds had carried over, after one stall looked like a standing queue. None of 60 does. |
| The scrub reads slices of 2 MB | Not measured alone. |

**Cost.** On the slow links, the worst height went from 1,341 / 1,961 ms in 100 seeds to 1,437 / 2,013 in 160, none of which failed the test. Before the last row's 3%, one of 155 did, with 2,190.

**On the cluster,** with other changes and on different hosts, one run each of `regions/ordinary-network`:

| build; the worst host's stolen time | p50 / p99, ms | handoff |
| --- | --- | --- |
| before; 43 to 62% | 408 / 723 | 77 s |
| the first four rows; 44 to 60% | 478 / 912 | 90 s |
| the same; 58% throughout | 495 / 2,899 | carried over, with one member at 2 to 4 dealings per second |
| with the window, the guaranteed rate and the pause in a lag; 25% | 380 / 558 | 72 s |

In the last, `exact-quorum` kept P6, at 1.7 s instead of 4.9, and still carried over in its lead of 40 s.

## Failures and wrong guesses

| option | stalls: handoffs | slow links |
| --- | --- | --- |
| A higher plan alone | 2 of 6 | |
| The needed rate up to a median of 400 ms, whatever the delay before the ceremony | 12 of 12 | 1,595 / 2,116 |
| The same up to 125 ms, with the old limit on a braked member's uploads | 7 of 12 | 1,354 / 1,968 |
| 100 ms plus four times the earlier delay, but also in a lag of 1 to 1.5 s | 12 of 12 | 1,433 / 2,242 |
| That, with the limit on uploads ([a narrower form](ceremony-rate-upload-limit.patch)) | 9 of 12 | 1,387 / 1,968 |
| No needed rate at all | | 1,354 / 1,847 |

- **A window for the needed rate, for completions too.** Every run on the slow links failed, since several completions left at once.
- **The held rate and the slow start can go.** They stay: the slow links need them, and the starvation came from what lowered the held rate.
- **Hosts that drop packets** carry over as before. Their worst heights come from the Open's agreement, and do not depend on the rate. Only a signal of loss would tell them from hosts that stall.

## Not traced to the end

- `genesis_on_saturated_links_…` fails in about one of twelve seeds, as before. Single acknowledgements arrive after their window has closed, and the dealers then encrypt.

## Not built

- **Fewer downloads beside the announcements.** In the last run, the worst height (1,067 ms) came 4 s after the Open. The slow start had just reached the plan of 20 dealings per second, nearly each on a new stream, while each
  member sent 44 announcements and acknowledgements per second. A host opened 300 streams per second, against 50 ten seconds later. The two hosts with 40% stolen had 9 and 10% idle, and the slow hops led to and from one of them.
  The announcements and the downloads each use the whole rate. Halving the downloads for those 10 s would delay the handoff by about 5 s, and handoffs of exactly `q` are already late.
- The margin's further holders could keep a part without verifying its proofs. By calculation, the busiest member would verify five parts of eight instead of six. It changes a safety rule.
- A slow host could skip every part, as a leaver does. The Open would have to name it, and which host is slow changes by the minute.
