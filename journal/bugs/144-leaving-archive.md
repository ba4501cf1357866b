# A leaving archive stored no transcript

**Found by** a model that tested ceremonies on processes. [An earlier fix](aggregate-names-false-dealing.md) had left it open.

**Symptom.** A leaver with `retain_transcripts` could not reach one dealer during an aggregated handoff. `verify-transcript` then failed on its data.

**Cause.** An archive downloaded only the dealings that their dealers had announced to it. One that stays acknowledges only once it has them all, but nothing waits for a leaver.

**Fix.** After the Activate, an archive downloads each missing dealing by its hash in the transcript. It asks the other archives in turn, since random peers rarely hold it in a large committee.

**Cost.** None unless a dealing is missing. The others serve dealings for `ceremony_linger` (15 s), or until the next Open, so an archive that reaches none of them in that time still has no transcript.

**Test.** `leaving_archive_gets_the_dealing_of_an_unreachable_dealer_from_another_archive` in the simulator's `protocol/aggregation.rs`.
