# The adapter reported neither a roster mismatch nor a recovering validator

- **Found by** a model testing the connectors.
- **Symptom.** An adapter that lacked an `--exclude-registration` stayed ready when another committee was sealed. An adapter was also ready while its
  validator was `recovering`.
- **Cause.** Both codes came only from refused requests. The adapter sends no roster once the validator holds one, and a recovering validator accepts blocks.
- **Fix.** After a seal, it compares the committee with the validator's stored roster. That survives a restart, and makes a sealed correction no mismatch.
  A task of its own reads the validator's state, so blocks are still submitted during a recovery.
- **Tests.** "reports a committee that was sealed with another roster ..." in `ethereum/test/roster-submitter.test.ts`, and `ethereum/test/adapter.test.ts`.
- **Cost.** One status request per second.
