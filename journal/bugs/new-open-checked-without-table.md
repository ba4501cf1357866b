# An Open that was checked without the identity table stayed invalid

**Found by** a model reading the endorsement rules, and reproduced in the simulator.

**Symptom.** A member's identity table is corrupt, and a handoff's draft arrives before the repair. The member never endorses it.
With exactly `q` running, the epoch carries over.

**Cause.** The check of the roster reads the table of the source sharing, and failed while that was not loaded. A verdict is final,
and all proposers build the same draft.

**Fix.** The check waits for the table.

**Test.** `open_that_precedes_the_repair_of_the_identity_table_is_endorsed` in the simulator's `safety/unfinished_ceremonies.rs`.
