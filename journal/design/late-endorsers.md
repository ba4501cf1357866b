# Late endorsers

## Problem

With exactly `q` members, a draft has no quorum until the slowest one has endorsed. A proposer cannot tell that from an invalid draft, nor a member from dishonest proposers, so all took their turn and
then verified everything ([bug 151](../bugs/151-burst-at-the-last-endorsements.md)).

The trace is the simulator's, with the model arithmetic: 130 members in three regions, 43 paused, `D` of 1.5 s, and one member's endorsements withheld for 30 s and then released at once. One run each.

| | before | now |
| --- | --- | --- |
| proposers | 87 | 87 |
| announcements; the most in 100 ms | 63,815; 774 | 35,325; 456, and 21,269; 545 once late proposers repeat less to absent members, on a later commit |
| endorsements sent | 24,437 | 11,348 |
| their signatures, by the code | 24,437 | 87 |
| ticket checks per endorser, by the code | 87 | 1, and 1 per better ticket that arrives later |
| completions downloaded during the wait, after 5,200 to 5,500 | 1,983 | 0 |
| members that broadcast the quorum, with the entry's collectors | 7 | 7 |
| from the release to the seal | 222 ms | 239 ms |

## Options

| option | verdict |
| --- | --- |
| Four ranks in every tier | Not built. It leaves 55 of 667 proposers, but P8's bound becomes probabilistic. |
| A proposer needs no verification once `f + 1` verifiers of each part have endorsed | Not built. That proves validity with up to about 48 of 667 missing, but the measured tail had hundreds missing for a minute. |
| A proposer verifies after `f + 1` objections | Not built. A dealer can withhold a completion from one correct member, which only a proposer that has it can serve. |
| An endorser objects once it awaits nothing from a dealer | Not built. `f` dealers can announce their items one after another, and each restarts that wait. |
| **An endorser objects `D` after its own readiness, and one objection suffices** | Chosen. Nobody can restart either time. A dishonest objection causes what silence caused before. |
| Proposers publish who is missing, and later ones ask only those first | Not built. It would save about half of the remaining messages, but adds a serial round to P8. |
| Pace every proposer | Not built. A healthy handoff would wait for two paced broadcasts, and an Open's tiers last only 700 ms. So ranks 0 to 15 are not paced. |

**P8.** A correct member that never endorses a correct proposer's draft has found it invalid, or lacks an item. It becomes ready and admits the draft within the tiers and R4's delays, and objects at most `D` later.
The proposer used to wait `6 D` after its turn, so the bound does not grow by that. The wait before the quorum's broadcast adds at most `log2 n` round trips.

## Wrong guesses

- **All proposers broadcast the quorum.** In one run of 40 members, 26 of 27 did. In another, and at 130, the first broadcast overtook the others' control passes. The simulator charges no time for a
  combination, so it probably understates this.
- **Only `6 D` starts the download of skipped parts.** The composer had a timer of its own, which outlived its purpose.

No run of the simulator showed a late height, before or after. The cluster's 7 s needs slow hosts with 28 members each.

## On 24 hosts

In one handoff of 400 with a third paused, before late proposers repeated less to absent members, the last endorsement came about 25 s after the first. Nobody objected, the requests for completions only declined,
and all members together sent at most 3,600 announcements per second, averaged over 5 s. An earlier run of 400 had up to 9,000. The run of 1,000 was not repeated.

A later run, with one host that lost 58% of its time, carried over with 266 of 267 endorsements. Each member had checked one draft, and nobody objected. But the last tiers sent 8,100 announcements and 4,800 endorsements
per second for 4 s, which is about 45 messages per member, also on that host. Asking the missing members first is the next thing to try.
