# Corrected blocks became final one at a time

**Found by.** A model testing agreement.

**Symptom.** With exactly `q` members, one chain node corrected the rounds of 16 blocks. The last was final 8 to 9 s
later on loopback, and 17 s later with round trips of 220 ms.

**Cause.** S14 forces each of them into view 2. The timer of view 1 and the election of view 2 waited for a signable
parent, which one in view 2 is not.

**Fix.** While an ancestor is in a view above 1, view 1 expires `2 D` after its vote was due. The election of a later
view starts on entry. Only the lowest such height changes the incumbent, since members see concurrent elections end in
different orders. No safety rule changes.

A first attempt started that timer at the member's vote, and gained nothing: the member that S14 blocks never votes, and
its timeout is needed.

**Test.** `corrected_blocks_change_their_views_together`.

| 16 corrected blocks | before | after |
| --- | --- | --- |
| processes on loopback | 7.9 to 8.9 s | 1.21 s |
| simulator, round trip of 20 ms | 8.70 s | 1.04 s |
| simulator, 220 ms | 16.9 s | 3.24 s |

The attacks on views change little. These are rounds above 2 s in the simulator, measured together with the variant of
[bug 97](097-fork-burst.md)'s fix that also changed the vote.

| attack | rounds | before | after |
| --- | --- | --- | --- |
| late locks and failing proposers | 4,800 | 375 | 364 |
| early entries and failing proposers | 4,800 | 344 | 349 |
| withheld proposals at every height | 4,800 | 56 | 60 |
| slow serial proposals | 3,000 | 47 | 9 |

**Still open.** Between regions the last blocks exceed 2 s. A lock of view 2 lets S4 sign no child, so their
certificates follow one another. The explorer finds conflicting certificates if either S4 or S14 is relaxed.
`corrected_blocks_are_timely_between_regions` is expected to fail.

A second attempt avoided the mistaken votes instead: a member voted at most 4 heights beyond its last quorum, so that only
those needed view 2. The two corrections of that test then took 1.97 and 2.20 s, but a burst of 32 forks took 4.55 s
instead of 1.52. It was rejected, since it still misses the limit and breaks a case that keeps it.

Each further height in view 2 adds at least one delay of 110 ms, and 16 take 3.24 s, so at most four fit. Signing a child earlier needs
proof that no member was locked in view 0 or 1, which no message of this wire version carries.

## A third attempt: a parent's lock of the same view

A lock of view 2 is unsafe only because the child's signers may have locked the parent in views 0 and 2, around a quorum of view 1. The
child's view is part of its certificate. So a prototype let a child of a view above 1 be signed only with a parent that is certified, or locked in that same view.
The explorer passed 114,294,281 states with it, including a child of view 2 above a fork of four views.

A trace with 31 members showed a second sequence. The corrected member follows its mistaken vote, whose round rules out the children. It so signs
each height's timeout only after the parent's timeout quorum. The prototype followed the only candidate instead.

These are the test's two corrections, with exactly `q` members, 220 ms between any two, and the model arithmetic.

| option | 4 members | 31 members |
| --- | --- | --- |
| unchanged | 3.23 s, the first | 5.45 and 5.41 s |
| following the corrected block | | 5.34 and 5.39 s |
| the parent's lock of the same view | 1.68 and 1.91 s | 4.38 and 3.19 s |
| both | | 2.33 and 2.33 s |

Neither was adopted. With 31 members, the lowest block alone takes 1.94 s, and both together still miss the limit. The rule is also
unsafe beside members that use today's S4: the explorer finds conflicting certificates when either rule may sign. It would need its own wire version and a transition.
