# An abandoned endorsement kept restarted members unready

**Found by** a model testing the recovery, on real processes.

**Symptom.** A member asked for a refresh, and another endorsed its Open. All lost power, and the first stayed down. The others
certified, but stayed `restoring` until the next handoff.

**Cause.** An endorser reports that position until it is decided, and the request was only in memory. The
[fix of lost votes](new-lost-vote-repeated.md) had widened this window from a vote to an endorsement.

**Fix.** After four phase windows without a decision, the endorser asks for a refresh itself.

**Cost.** That uses one of its two requests of the epoch. A dishonest proposer can cause it.

**Test.** `endorser_of_an_abandoned_open_moves_the_head`.
