# A start without an anchor copy panicked

Found by a model testing the storage.

## Symptom

A joiner whose `anchor_file` and `data/anchor.json` were removed aborted at every start.

## Cause

The journal restored a final certificate, and the driver asserted that a history was open. The third copy,
`history/anchor.json`, was ignored.

## Fix

The node restores the anchor from the history's copy. If that is gone too, and the journal has such a certificate, it
exits with an error that asks for `anchor_file`.

## Test

`restores_the_anchor_from_the_history_or_else_stops_with_an_error`.

## Cost

None.
