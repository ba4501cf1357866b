# A move back, or a second attempt, revoked a leaver's retained floor

**Found by** a model that tested the fix of [bug 133](133-reseated-leaver.md) on processes. It is in no release.

**Symptom.** A retired node was migrated and migrated back, decommissioned, and seated while it was down. It derived no share, and three running members of four certified nothing. After one move, they did.

**Cause.** `migrate` revoked the sender's retained floor, and a revocation is final for its floor on every host that later receives that list. A failed attempt had the same effect on the next one.

**Fix.** The sender removes the entry instead. A start retains the floor again from its file, which only the directory in use has. A revocation by a share is unchanged.

**Cost.** None.

**Test.** `retained_floor_survives_a_failed_move_and_a_move_back`.
