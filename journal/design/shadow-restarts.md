# Making the search find what a restart takes back

## The problem

Version 0.2 passed the seeded search, and yet reviews by reading found two certificates at one height and an erased live
share. Each needed a compaction, a restart and a hostile recovery in one run. A seed has about 40 heights, a compaction
needed 32 to 64 KiB, a jump needed 16 heights, and no file was ever corrupt. 500 seeds had 694 compactions in all.

## Options

| option | result |
| --- | --- |
| Small limits, checked at real restarts | 162 compactions per seed instead of 1.4. A second certificate would still need a hidden quorum and a partition at that restart, so this was not tried alone. |
| Start a second validator, and ask it which instances it excludes | Not built: it trusts the code under test. |
| Compare each snapshot with the journal that it replaces | Built, as `S11`. It cannot see a start that ignores the checkpoint. |
| Start a second validator, let it recover from empty answers, and offer it a forged quorum | Built, as `restart`. It took 16% of a profile of 200 mixed seeds. |

The first failing seed that ten threads reported, with each rule reverted:

| reverted rule | attack | seed |
| --- | --- | --- |
| The checkpoint's height, with no corrupt file | `random` | 220; 2 of 200 seeds in another build |
| The same, with a corrupt history record | `agreement` | 2 |
| The checkpoint's head, with a corrupt blob | `agreement` | 1 |
| Erasure on positive evidence, and no replay across a hole | `key` | 3 |
| An initial key for a later roster stays | `key` | 5 |
| R3's number of exempt endorsers | `key` | 0 |

## What failed

- **R3 needed a better adversary.** A dealer with an invalid completion never proposed it, so no endorser was asked. Putting
  it into a copy of another member's draft found the mutation in 1 of 800 seeds. Proposing first, with the best of eight
  hashes, found it in 16 of 400.
- **A mutation stopped working, and looked like a weak search.** It dropped the checkpoint in the signer, but a later change
  restored the checkpoint's certificate elsewhere: 0 of 1,000 seeds failed. It now edits the records before anything reads them.
- **A released lock did not lead to two certificates** in 4,000 seeds. The checker now applies S3 to each vote, and forking
  proposers attach timeout quorums. That still takes several hundred seeds.
- **The checker identified a roster by its root,** which does not cover initial keys. It reported a key as used that no sealed
  roster had listed, in 1 of 12,000 seeds. It now compares the identity table of the Open.
- **Speed.** The profile is flat: no function of the product has 5%. Boxing the queued events and `mimalloc` gained nothing
  that three runs on a busy machine could show. Full link-time optimization took about a third less processor time, but its build takes minutes, so only long searches use it.

## Checks that had been relaxed

| check | now |
| --- | --- |
| P4 counted the next committee's faults, and retired nodes as copies | Both counts apply: the strict one, and one without retired nodes. |
| S9 ended with the ceremony | It always applies. |
| S5 accepted a vote in a skipped log, or at a height with a stored certificate | It needs the journal's checkpoint. It also accepts a durable later view or lock, because a snapshot can supersede an unwritten record. S1 and the locks therefore count sent signatures too. |
| The test of a private block used only the favorable order of hashes | It uses both. |
| An acknowledgement after the ceremony's end need not be durable | Only if the sender's own checkpoint is beyond that end. |

## What the new inputs found

A member that was down from before the genesis until after an upgrade had no trust anchor. It could not verify the
certificate that its peers announced, and never followed them: 3 of 2,000 seeds, two of them stalls. It now follows `f + 1`
genesis members.

The restored S9 failed in 1 of 3,000 `key` seeds. A member forgot the acknowledgements of an abandoned ceremony, and then
acknowledged a second dealing whose check was still running. No sharing could contain it, but it is the same kind of defect:
a record was gone, and nothing refused its subject. The checkpoint now excludes ceremonies too.

A late response with a genesis dealing, which is larger than a reshare's, got its honest sender banned in the next ceremony:
2 of 3,000 seeds.
