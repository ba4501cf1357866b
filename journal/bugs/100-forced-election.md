# A forced election at a fork exceeds 2 s (partly open)

**Found by** models that attacked forks in the simulator, and by reading for the paused proposers.

**Symptom.** A dishonest proposer wins a third of the elections, and makes its view fail;
[optimistic-views.md](../design/optimistic-views.md) has figures of up to 10.9 s. An attacker that pauses each winner between its
prepare and its proposal fails every view: 8.4 s with 22 members, and a second more for each further fault.

**Cause.** A member voted only for the proposal of the member that it followed, and otherwise not at all.

**Fix.** A member that has not voted `2 D` after its entry votes as if there were no proposer (V4). A paused or silent
proposer then costs no view, and the election with 22 members takes under a second.

The table has the rounds above 2 s under late locks. The first column is one fork, with 31 members and 110 ms one way, in 40
seeds. The second is 2,400 rounds with 13 members, 80 ms and a sibling that spreads after 390 ms.

| option, against a proposer that withholds from one member | first fork | 2,400 rounds |
| --- | --- | --- |
| before | 9; at most 5.8 s | 137; 3.6 s |
| **the vote after `2 D`** | 0; 1.92 s | 109; 2.6 s |
| also following the value of most proposers, which a coalition can split | 0; 1.81 s | 137; 3.1 s |
| also views of `2.5 D`; with early entries, the first fork had 9 again | 0; 1.91 s | 91; 3.0 s |
| also no hedging delay from view 2 | 0; 1.79 s | 134; 3.1 s |
| that, against a proposer that equivocates | 9; 5.8 s | 140; 3.6 s |

Deposing a proposer whose quorum took over `2 D` changed nothing measurable, and was removed.

**Test.** `pausing_each_announced_proposer_keeps_an_election_within_the_latency_limit` and
`late_locks_do_not_delay_one_fork_beyond_the_latency_limit`.

`failing_proposers_delay_no_fork_after_the_first` failed after the fix, in one round of 2,066 ms. It excused the first 12 rounds,
on the assumption that the first fork has the election, but that seed's came in round 10. In 300 seeds, its assertion failed 25
times without the new vote and 27 times with it, while late final blocks fell from 117 to 5 (both without the hedging delay from
view 2). Its replacement excuses the 12 rounds from the first election, and checks all others.

That replacement checked fewer rounds in some seeds, so the former test is back. It still fails in round 14 of seed 2, which the election
orphans, and is expected to. `failing_proposers_delay_no_other_round_after_the_first_12` checks all of its other rounds, and limits that one to 2.1 s.

A further attempt dropped the hedging delay in every view with a proposer. In 100 seeds each of five attacks, it lowered the late rounds from 488
to 398, and the longest from 5.0 to 4.9 s. That round took 2,068 ms. It was not adopted: it brings no attack within the limit, and every collector would make its own bitmap.

**Still open.** An equivocating proposer gains as much as before. At 110 ms, a fork whose first election succeeds already takes 1.7 s, and
the shortest failed view adds about 0.7 s. So no change of the timers suffices; that election would have to be won with
certainty, and no member can tell a correct proposer in advance. The coalition gets one such election per hour and per restart,
so the hour's 99th percentile holds, but not that of a short window.
`equivocating_proposer_does_not_delay_one_fork_beyond_the_latency_limit` and
`late_locks_in_every_third_round_keep_rounds_timely_despite_lost_views` are expected to fail.

## Refusing a proposal against the highest vote quorum

A prototype ignored a proposal for another value than that of the member's highest vote quorum, and voted for the latter after `2 D`.
A second attacker kept the vote quorum of the preceding view hidden. It proposed the public value to all but one member, and then the other value to that one, with the quorum.

| rounds above 2 s; longest | unchanged | the prototype |
| --- | --- | --- |
| the test's equivocating proposer, 40 first forks | 9; 5.8 s | 0; 1.92 s |
| the second attacker, 40 first forks | 9; 5.8 s | 9; 5.8 s |
| a withholding proposer, 480 rounds with 13 members | 29; 3.1 s | 29; 3.1 s |
| early entries and a correct proposer, likewise | 34; 2.1 s | 38; 2.9 s |

It would pass the test, gain nothing against a coalition that adapts, and delay views with a correct proposer. So it was not adopted. Each failed view gives the
coalition the hidden quorum for the next one.
