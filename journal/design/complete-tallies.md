# A proposer cannot choose the tallies

**Problem.** Any `2f + 1` tallies made a report. With `f` zeros and `f + 1` honest ones, the median is the worst honest tally, so one bad link gave a member 0.
[The first design](participation-report.md) showed that no rule helps without synchrony. But seals already rely on a timeout against a proposer that omits the whole report.

Only the last option was built.

| option | result |
| --- | --- |
| A reviewer refuses a report without its own tally | No gain: the `f + 1` chosen witnesses and the `f` dishonest members are a quorum. |
| A reviewer refuses scores below its own | A member that votes to half of the witnesses defeats every proposal until the timeout, after which a dishonest one passes too. |
| All witnesses send their tallies to all | `n²` messages in every epoch. |
| A reviewer asks the omitted witnesses, and refuses if one answers | A dishonest witness that answers only the reviewers defeats every honest proposal. |
| **The same, and the refusal carries those tallies** | Chosen. The proposer verifies and adds them. `witness_that_answers_only_the_reviewers_does_not_suppress_the_report` tests that. |

A quorum has `f + 1` honest signers, so a report contains every honest tally that reaches one of them in time. Among `2f + 1` honest tallies and `f` zeros, the median has `(f + 1) / 2`
honest ones, rounded down, below it: 67 at 400 members, instead of none. S19 is unchanged, since reviewers only sign less.

**It must end.** A reviewer asks each witness once per epoch, and a later answer is no reason to refuse. So each honest reviewer has a fixed set, of which the proposer gains 64 per
repetition. A dishonest reviewer can supply tallies one by one, so each replacement of a proposal doubles its time. After the report timeout, any valid report is signed.

**Cost.** Nothing if all members have a tally. Otherwise each member sends one request per omitted witness, and waits for half a turn.
Tallies are now verified on arrival, so every member also verifies those of the leavers.

**What remains** is the asynchronous case: a witness that `f + 1` honest reviewers do not hear in time is indistinguishable from one that is down, which a report must tolerate.
