# One corrupt record lowered the final height

**Found by** a model testing the storage.

**Symptom.** With a corrupt record and no peer for 5 s, `final_height` fell from 150 to 9. A sibling of height 50 then got a plain
200.

**Cause.** The ledger reopens a height that no peer serves, in order to sign its receipt again. Both APIs reported that internal
height.

**Fix.** `Ledger::get_reported_height` is the highest value that it has had, or that the history had at the start. A block at or
below it is compared with the history. The reopened heights count as missing.

**Tests.** `final_height_does_not_fall_with_a_corrupt_record` in the simulator's `safety/answers.rs` fails at af20bb4.
`reopened_height_is_durable_before_the_next_receipt` used the falling height to see the reopening, and now uses the lag.
