# An address change voided a member's stake

- **Found by** a model testing the connectors.
- **Symptom.** A member with a stake of 1,000 registered a new address with the minimum stake. One epoch after the change, a candidate with 50 replaced it.
- **Cause.** Once the new address was sealed, the former identity was `initial_key_used`, and its registration was dropped before the
  registrations of the same keys were merged.
- **Fix.** A registration of a member's keys that passes the signature check counts as stake on the sealed identity, whatever its admission
  verdict. A leaver's former identity still elects nobody.
- **Tests.** "counts a member's stake on an identity that is ...", in `ethereum/test/roster-submitter.test.ts`. `live-test/rosters.test.ts`
  had asserted that such a registration is skipped. It now asserts that it counts, and does not restore the former address.
- **Cost.** Old and new adapters compute different rosters in this case, so operators upgrade them within one epoch.
