# An unreadable sector stopped the node at every start

Found by a model testing the storage.

## Symptom

One history record gave `EIO`. It was never fetched again, a repeated block stopped the node, and so did every start. An
unauthenticated read of an unreadable blob stopped it too.

## Cause

Only a wrong checksum counted as corruption. A read error was fatal.

## Fix

After `EIO`, or a checksum error of the storage layer, a read is repeated per block, and an unreadable block reads as
zeros. The kernel must read a block to change a part of it, so a repair or an erasure writes whole blocks. An unreadable
blob, roster, checkpoint, upgrade record or metadata file counts as corrupt.

## Test

`unreadable_public_files_count_as_corrupt`, and the tests in `crates/pelagic-files/src/damage.rs`. Both emulate the
fault; no real bad sector was tested.

## Cost

Up to four small cached reads per insertion.
