# A copy of a seal inherited the failed attempts of earlier copies

**Symptom.** Seed 186 of `disk-losses` failed on 9144a611: "node 0 lacks the seals of 1 segments".

**Cause.** A copy ends after 8 unanswered attempts for a chunk. The downloader keeps an item's count while the item recurs.
So once it had reached 8, each new copy ended in the pass that required the chunk, and ignored the response.

**Fix.** Each transfer counts from the first failure that it sees. The test is `copy_ends_after_its_chunks_have_failed_in_earlier_copies`.
