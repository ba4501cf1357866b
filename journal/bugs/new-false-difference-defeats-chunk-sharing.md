# One false difference sent a reviewer back to the proposer

- **Found by** a model that read the fix of [146](146-seal-with-many-variants.md). It was shown in the simulator, not on processes.
- **Symptom.** With three of ten members answering falsely, the reviewers no longer served each other. A proposer whose link carries one copy had no seal in 400 s.
- **Cause.** A difference that does not yield the chunk's hash may be a collision of fingerprints, so the reviewer asked for the whole chunk from then on. Reviewers serve only differences,
  so that left the proposer, which also refuses a whole chunk at a low upload rate. Any member could cause that, with four bytes and without being reported.
- **Fix.** A review gives up the fingerprints only after such a difference from the proposer. A true collision also occurs there, and a review is useless without its proposer.
  A copy under a seal is unchanged, because every holder of that seal serves whole chunks.
- **Rejected by argument.** Serving whole chunks from memory lets dishonest members raise each download from 10 KB to 389 KB, and bypasses the refusal at low rates.
- **Cost.** After a true collision in another reviewer's answer, one more difference.
- **Test.** `reviewers_serve_each_other_beside_members_that_serve_false_differences`. Without the fix: no seal after 216 false differences.
