# The adapter named only one registration of an absent member

- **Found by** a model reading the election.
- **Symptom.** With two registrations of one absent member, `absent_registration_ids` had the higher one. Excluding it, as the manual says, left the member elected.
- **Cause.** The list came from the merged candidates.
- **Fix.** It has every registration that counts for those keys.
- **Test.** "lists every registration of an elected absent member".
