# The adapter forgot a correction of an identity's signed fields

- **Found by** a model testing the clients and connectors.
- **Symptom.** The operators replaced a joiner's identity, whose initial key was lost. No adapter logged `roster_overridden`. After a disk loss, one
  submitted the computed roster, and the epoch carried over.
- **Cause.** The comparison with the held roster covered only keys and addresses, like that with a sealed committee.
- **Fix.** It also compares `initial_key`, whose signature covers the other fields.
- **Test.** "restores a correction that differs only in a joiner's signed fields", in `ethereum/test/roster-submitter.test.ts`.
- **Cost.** A roster that only adds staying members' signed fields is logged as a correction too.
