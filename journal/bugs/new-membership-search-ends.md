# The membership search ended at a corrupt record

**Found by** a model that read the protocol, and reproduced in the simulator.

**Symptom.** A leaver without its journal reported `joining` instead of `retired`, until a restart.

**Cause.** The search reads the first certificate of each epoch. A read without a result ended it.

**Fix.** It repeats that read every 5 s, while the backfill replaces the record.

**Test.** `leaver_without_a_journal_finds_its_membership_despite_a_corrupt_record`.

**Cost.** None.

**Still open.** In seed 939394 of `disk-losses`, every peer refused an old committee, so the search never ended, and the node stayed `joining` without any secret.
Skipping that epoch would not help if it is the node's own, and was not built.
Reporting `retired` whenever a committee is unavailable was rejected by reasoning. A wiped joiner that was never a member has the same empty directory and
gets the same answers, since a certificate has only the committee's root. After one complete turnover, every such joiner would be told that it has retired.
Only keeping every past committee would tell the two apart, which is a new backfill. `joining` delays a deletion, and loses nothing.
`leaver_without_a_journal_retires_after_a_complete_turnover` failed until [the identity table counted](new-wiped-leaver-stays-joining.md).
