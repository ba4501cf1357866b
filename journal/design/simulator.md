# The simulator

## Problem

Crashes, ceremonies and epoch boundaries interact in more orders than runs of real processes can reach.

## Choices

- **Real cryptography.** Fake signatures would need a seam in the production code, and would hide bad partials and
  dealings. The price is small committees: a seed costs about 0.4 CPU-seconds (shared machine).
- **The checker reads disks and messages, not validator fields.** It rebuilds the control log from stored blobs. For
  P1 it also counts durable locks, so a conflict shows even if no collector assembles the certificate.
- **A separate explorer for the agreement rules.** One of the mutations needs a particular schedule over four views,
  which random runs are unlikely to reach. The first explorer did not finish two heights with four views in 25 s.
  Taking an uncontested signature before any other step brought that to 8.8 million states, and three heights from
  3,280,152 states to 239,584. The production rules are safe in 13,562,223 states over four configurations.

## Defects that it found

Each has a directed test, which fails with its fix reverted. The first two were found before dishonest roles
changed what a seed draws, so their seed numbers no longer give the same run.

| Seeds | Defect | Fix |
| --- | --- | --- |
| 9, 38, 59 | Permanent stall. A power loss dropped a receipt from every unsynced history, while a higher one survived. Every validator waited in recovery for the missing one, which only recovered validators can sign again. | d221562: finish recovery after repeated failed fetches, and never vote at or below a height known to be final. |
| 2115 | P5. A validator counted itself among the `q` poll replies, but not its own journaled certificate. It served 1004 after 1005. | 57b6b45 (made in parallel as 0591d54). |
| 760, 1435 | Permanent stall. An equivocating leader ended each view with a split proof, which restarted the timers. The view passed 10,000 in one term. | d3e9319: a split in a view that has a leader demotes that leader. |

Another 21 seeds stalled before d3e9319, and pass since; they were not traced one by one.

## Errors in the checker

- Seed 1344: a withheld vote left without a journal record. Compaction had dropped the record because the instance's
  decision was already on that disk, which is safe. The check now exempts exactly that case.
- Seed 20699: one member had missed genesis and another was wiped, which exceeds `f`. A power loss then dropped the
  handoff height's receipt, which needs that epoch's shares. The checker looked at the next epoch's sharing. It now
  looks at the epoch of the lowest missing receipt, and counts this seed as an excused stall.

## Can it fail?

Each bug was put into a temporary build, and run on seeds 0 to 63.

| Bug | Failing seeds |
| --- | --- |
| Signatures leave before the journal is durable | 64 |
| Certificates are not journaled | 64 |
| A node serves before it has recovered | 31 |
| Shares are never erased | 53 |
| Shares are erased at activation of the successor | 51 |
| A restart forgets the signing state | 13 |

The explorer catches all five rule mutations. "The lock is the last quorum signed" changes nothing by itself, because
production signs in view order. Its mutation therefore also allows signing a later view's quorum, and a control shows
that this alone is safe (19,289,360 states).

## Runs

| Commit | Seeds | Result |
| --- | --- | --- |
| ac2868a | about 17,000 | 20 stalls |
| d3e9319 | 0 to 2,999 and 3,600 to 8,999 | no failure; 43 excused stalls |
| 22ed18c | 0 to 99,999 | seed 20699, above |
| 6d0977d | 100,000 to 102,499 | no failure; 19 excused stalls |
| 51ef9bb | 0 to 99,999 | five failures, below |
| 28bd490 | 0 to 99,999 | no failure |
| 837aa17 | 0 to 99,999 | no failure; 315 excused stalls |
| 9b5dbb4 | 0 to 99,999 | no failure; 379 excused stalls |
| bc3c42a | 0 to 99,999 | no failure; 225 excused stalls |

The failures at 51ef9bb were fixed in 0fd925d. Each seed was rerun with the fix and its schedule unchanged, and is now a regression seed.

- **16196, 60905, 73660 (P5).** A validator finished its recovery poll before it had the group key, so it ignored the
  certificates in the replies, and later served a lower height than its peers had. It now polls again.
- **8662 (erasure).** The last height was final under the old sharing, and a lower one under its successor. Only the
  highest height was consulted, so the old share stayed.
- **73649 (the checker).** A dishonest collector revealed a receipt only in a poll reply, which the checker did not read.

## Left open

Of the 43 excused stalls at d3e9319, 30 were in genesis: the Open entry omitted a correct member, and another receiver was
faulty. Genesis never opens a second time, so it stays stuck even after the omitted member returns. That exceeds `f`
as the security model counts it, but a second Open would recover from it.
