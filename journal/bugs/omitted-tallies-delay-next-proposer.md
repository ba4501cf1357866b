# A proposal that omits tallies delayed the next proposer past the report timeout

**Found** when other changes moved the schedule of `proposer_that_selects_the_worst_tallies_gets_no_signature`, which then failed.

**Cause.** The dishonest member had rank 0. The reviewers refused its report, but still counted it as a rival, so rank 1 waited four turns instead of one. In an epoch of 16 s that is
9.3 s, and the report timeout is 8 s. The next repetition of the refused proposal then got a signature.

**Fix.** A proposal that a member has answered with omitted tallies delays none of its own. That test shows it.

It still failed on 6 of 42 other seeds, where rank 1 had got a proposal without tallies. A dishonest proposer can always pose as a rival, so reviewers now also refuse an omission for at
least 20 turns.
