# Operator signals

## Problem

In 0.1, wiping 4 of 7 members in turn, each after `/readyz` answered 200, destroyed the key. A silent chain node, a lost
quorum, two roster orders and a copy of a validator caused no warning. By bitmaps, healthy members scored 65 to 79%.

## Choices

The rejected options were reasoned about, not built.

| question | choice | rejected |
| --- | --- | --- |
| Where do problems come from? | One pure function feeds the status, `/readyz`, the metric and the log, and the alerts read that metric. | Conditions in PromQL, which the log and `/readyz` would have to repeat. |
| Does a stall fail `/readyz`? | Yes: it gates maintenance. No other route depends on it. | Readiness as a load balancer's signal, which was the fault of 0.1. |
| Participation | Any signature, late ones too, at the heights where this node is a ranked collector. | Votes only: a distant member skips them. The leader's heights: members can disagree on the leader. |
| Reachability | A poll of all members on demand, and while finality is overdue. | Connection state alone: a paused process stays connected. Constant polls: 160,000 per interval at 400 members. |
| A copy of a validator | A handshake with its own listed address, where a random number distinguishes processes. | Peers that refuse a second process: after a power loss, their half-open connections would refuse the restart, and a node would have to trust them. |
| Evidence | Only the signed offense is stored, one per 250 ms. A request adds the committee and a certificate. | Whole proofs on disk, which repeat about 100 KB of identities each. |
| A wiped leaver | It looks for itself in the committees that its history names. | "No secret and not listed": a joiner with an identity of 0.1 would report `retired`. |

## Wrong guesses

- The first detector compared only the votes that one collector received, and so missed a member that sends each collector
  one. It now also compares them with the vote quorum. Two votes sent to different collectors, neither of which enters a quorum,
  still go unnoticed.
- The status page took `last_vote_height` as current for every member. With rotating collectors it is so only on a
  collector, so the page would have blamed distant members, and in a stall nearly all.

## Measurements

One run each, with a debug build on a shared 32-core machine.

| run | result |
| --- | --- |
| 4 validators, 100 ms rounds: a paused member shows as unreachable | after 1.0 s |
| a second one is paused: `/readyz` answers `no_quorum` | after 4.4 s; ready again 0.3 s after both resume |
| ready after a disk loss | 0.8 s; 2.7 s for a second loss directly after it |
| 60 validators, after a minute | all have a participation of 100%; the bitmaps list 77% |

400 validators on an idle 32-core machine, release build, three alternating runs before (61aec2b) and after (dd2b7d2), of 50
heights each. The comparison with the vote quorum came later.

| | before | after |
| --- | --- | --- |
| p50 latency | 117.9, 117.4, 115.4 ms | 116.7, 114.0, 116.4 ms |
| core-seconds per height | 3.33, 3.20, 3.16 | 3.29, 3.25, 3.33 |
| pause at a scheduled upgrade | 10.4, 11.4, 12.3 s | 10.5, 10.8, 11.5 s |

In two runs, all 400 had a participation of 100%. In the third, 10 had 0%, probably from a single sample, since a node
collects two of 95 heights on average. Participation now needs four samples.

## Signals that were false in 0.2

| fault | cause | choice | rejected |
| --- | --- | --- | --- |
| Three of 7 members received nothing, and the others alternated between `no_quorum` and `stalled`. | Any message counted as the answer to a probe. | Only the probe's nonce counts. A member also leaves the share margin after a minute without answering a poll. | Polling every member within each minute: 10 more polls per second and node at 400. So the margin notices such a member only after its next random poll, on average 400 s. |
| One member too many was "reachable". | A connected joiner was counted. | The connected peers are intersected with the committee. | Probing while recovering: 160,000 polls every 4 s in a mass restart. |
| Finality 25 s behind the chain had no signal. | Only the wait of the next height was measured. | The time that the next block waited behind lower heights. | Its whole age, which also grows in a stall and would give one cause two codes. The age of its round, which is large by design with confirmations. |
| Batches of 32 blocks failed `/readyz`. | A pause of 10 rounds was a problem. | `max_block_interval_ms`. | Inferring it from bursts: the burst after an outage would hide the next outage. |
| A data directory on tmpfs was accepted in silence. | | A problem that leaves `/readyz` at 200. | A refusal, or failing readiness: every test network in a container would stop. |
| A restored backup was accepted in silence. | | A file that records its own inode and creation time. It cannot detect a block-level snapshot. | A refusal: the restored share may be the one that completes the quorum. |
