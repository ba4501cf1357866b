# The offline tools failed on a read-only disk

Found by a model testing the operator's tools.

## Symptom

`audit`, `checkpoint`, `verify-transcript` and `evidence --config` failed on an intact directory on a read-only mount.
On a writable one, they rewrote the records that they inspected.

## Cause

They opened the history as a server does, with its recovery.

## Fix

They open it read-only. The only write left is `audit`'s record of the damage that it found, whose failure is a warning.

## Test

`read_only_history_reports_zeroed_and_truncated_records_and_changes_no_file`. The four commands were also run on a
read-only mount.

## Cost

None.
