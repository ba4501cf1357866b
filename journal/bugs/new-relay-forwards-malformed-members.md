# A relay forwarded malformed members

- **Found by** a model testing the clients, on processes.
- **Symptom.** One upstream answered first, with `null` as a member. The status page of a relay with `--operator-network` then stopped at "Live".
- **Cause.** The relay checked only that `members` is an array.
- **Fix.** It checks the type of each field that the page reads, and otherwise takes another upstream's document.
- **Test.** `relay_forwards_no_members_of_other_types`.
