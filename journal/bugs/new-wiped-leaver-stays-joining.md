# A leaver without its journal stayed `joining` after a complete turnover

**Found by** a model running the seeded search, and [left open](new-membership-search-ends.md).

**Symptom.** The node had no secret and no seat, but never reported `retired`.

**Cause.** It looked for its membership only in past committees, which no later joiner stores.

**Fix.** While it awaits a committee, a record in the sealed identity table counts too. Only a sealed roster or a departure creates one, so a wiped joiner that
was never a member stays `joining`.

**Cost.** None.

**Still open.** The records expire 1,024 epochs after the departure, or about 300 with 40 leavers in every epoch. An earlier build recorded no departure. Keeping them
for good would exceed the table's one message. `table_shows_a_membership_after_any_number_of_epochs` is expected to fail.

**Tests.** `leaver_without_a_journal_retires_after_a_complete_turnover` was expected to fail, and passes.
`leaver_without_a_journal_finds_its_membership_despite_a_corrupt_record` now withholds the table, so that it still needs the search.
