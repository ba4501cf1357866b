# Corrupt records were forgotten, or never found

Found by a model testing the storage, and a model testing the operator's tools.

## Symptom

A node that had found 50 corrupt records restarted, and was ready without them. A record that `audit` had reported was
not fetched again either.

## Cause

A corrupt height was removed only from the index in memory, and a start trusted the checkpoint. Nothing but a request
read an old record.

## Fix

A reader that finds damage syncs a new checkpoint before it returns, and a repair waits for that. So a repaired record
also no longer counts as synced after a kill. `audit` removes what it finds from the checkpoint. A scrub reads the whole
history from the disk, not the page cache. It starts at a random height, so frequent restarts still cover everything.

## Test

`remembers_a_corrupt_checkpointed_record_and_that_its_repair_is_unsynced`, `scrub_finds_records_that_nothing_reads` and
`opening_misses_the_heights_whose_damage_an_audit_recorded` in `crates/pelagic-history/tests/damage.rs`.

## Cost

The scrub reads at most 1,024 heights per second, which is 325 kB/s at 400 members, and starts a pass at most every 30
s. A pass over a year of heights takes 17 hours, and damage can stay unknown for that long. Each read that finds damage
costs five syncs.
