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

## P1

Two rounds of one hash under one parent are two values of one instance, which S1 to S3 cover.

Two parents are not safe, although they first seemed so. They are two instances, and S4 finds a child's parent by its hash alone.
If the hash gets a vote quorum under both, the locks of the two instances add up to a certificate for its child, while another
block wins its height. So 409 remains for a new parent after a vote under the old one. That needs a wrong parent that is a real
block which this validator followed. This argument is by reading; no test builds the two certificates.
