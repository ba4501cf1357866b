# Mistaken blocks

## Problem

With round 1,003 final, five blocks with the rounds 4 to 8 went to `f + 1` validators. The first was refused. The others had no
known parent, so they were stored, and their correct forms then got 409 for good, also after restarts. Sixteen wrong blocks with
lower rounds or hashes kept the right one out in the same way, with 429.

## Options

- **Refuse rounds below `final round + distance` with 422.** This was built first, and the seeded search failed at once: a valid
  block of a lost fork can arrive with such a round. It now gets the reply of an orphan, and is not stored. By itself this also
  misses rounds that are too high.
- **Keep both forms of a hash as candidates.** The wrong one could then win view 1, which takes the lowest round.
- **The last submission replaces the earlier one.** Chosen. Replay applies the same rule, so it needs no new record.
- **At the lowest height, always admit the new block,** and evict the highest other one. The lowest stays, so members still converge.

## Mistakes that got votes

Replacement left two permanent stalls. Both come from S4: a child names its parent by hash, so locks on two versions of that
hash could add up to one certificate for the child.

- **A wrong parent.** The versions belong to two instances, so neither would have `f + 1` locks, and another block could win
  their height. A new parent therefore got 409 after a vote under the old one.
- **Wrong rounds.** A vote quorum formed for a block that the corrected parent's round then ruled out. Nobody could sign it, and
  its holders never left the view ([safety-review-agreement.md](../reviews/safety-review-agreement.md)).

| option | result |
| --- | --- |
| Name the parent's round and parent in the instance | Unsafe, by reading, although the review proposed it. Two versions of a grandparent then put one parent into two instances, whose locks add up in the same way. |
| Name the whole uncertified ancestry in each vote | Not built. It changes what votes sign, and members that know different certificates would split view 0. |
| Let a void lock allow only its own hash | A certified child could get a parent with a higher round. |
| Sign a child only once its parent is certified | Safe, and ends the overlap of heights. |
| Vote for a second version only from view 2 (S14) | Chosen. Locks from view 2 allow nothing under S4, so each hash has one version that does. |

With S14, no block with a certified descendant is ever void, so a void block's vote quorum can release the locks up to its view.
It is kept as the highest quorum and passed on. Dropping it would strand a member with an earlier lock, whose own quorum it has
replaced. No message changes. A snapshot now keeps the votes of views 0 and 1, which later votes used to supersede.

The cost is two failed views for a corrected block, if too few members remain that have not voted for the mistake.

A mistake that can be signed and has a quorum of votes or timeouts may still be certified after its correction: `f + 1` correct
chain nodes have consented to it.

The explorer passes 1.5 million states with two parents, two rounds and void blocks. If S14 allows a second version in view 1, it
finds conflicting certificates for both kinds of mistake. Each block of those two configurations gets votes in only one or two
views: with all views, the search did not end in 40 s.

## An attempt to pipeline view 2

From view 2, S4 signs one height per round trip, so 16 corrected blocks take over 5 s. All signers of a certificate sign the same view. So a child in a view above 1 could rely on a parent that is locked in exactly that view
([patch](mistaken-blocks-same-view.patch)). The 16 blocks then took 2,032 ms, which still misses P6.

It is not in the product, because it is unsafe beside the present rule. That lets a child in view 2 rely on a lock of view 0, and locks of views 0 and 2 must not add up to one certificate. Partial signatures from before an upgrade
would count, so it needs a guard for every such journal. The explorer, with two more configurations, reported no conflict in 18 minutes, but did not finish.

That rule is also unsafe by itself, by reading: two versions of a hash can each be locked in view 2, under the two blocks of a fork, and their locks then add up to a child's certificate.

## Commits

A certificate is the only proof that `f + 1` correct members have locked a block, and S4 delays it. A log entry's *commit* proves the same, and needs no parent, since it certifies nothing. So a block that waits beyond view 1 now gets commits,
all heights at once. Commit quorums that extend a certified block let S4 sign every child. The rule only adds to S4, so it needs no guard for an upgrade and no new record.

| option | result |
| --- | --- |
| Allow a second version in view 1 within one instance | Unsafe, by reading: the first version may turn out void, which releases a lock on which a child's certificate relies. |
| Commits in every view | The explorer finds two certificates, since a lock of an early view then no longer implies a signable parent. |
| Commit quorums that extend an early lock | Not built. Locks on two parents would add up, as above. |
| **Commits from view 2, anchored at a certificate** | The explorer passes, with two new configurations of 18 and 21 million states. |
| End view 1 once a member of an exact quorum cannot vote | Not built. Only a collector sees that, and a dishonest one could then fail every incumbent. |

A member also followed its mistaken vote, whose round hid the corrected children. It now follows the correction.

One member gets 16 mistaken rounds, and their corrections 8 s later. Cells are the ms until all are final, for a first batch and for a second one, whose view 1 has a proposer.

| rules | 33 of 49 members in three regions, three seeds | 3 of 4, 220 ms apart |
| --- | --- | --- |
| 0.4.0's | 2,394–2,419; 2,729–3,059 | 2,563; 2,773 |
| Following the correction | 2,387–2,473; 2,623–2,705 | 2,352; not run |
| Commits | 1,767–1,856; 1,935–2,036 | 2,087; 2,294 |
| **Both** | 1,720–1,831; 1,923–2,042 | 1,906; 2,347 |

The known issue's 5 s did not reproduce, probably because only 8 heights await a quorum at once (C9). What remains is constant: view 1 must expire, and view 2 elects. So `corrected_blocks_are_timely_between_regions` still fails.
