# A zeroed share was deleted silently, and corrupt metadata prevented a start

Found by a model testing the storage, and a model testing the operator's tools.

## Symptom

A share that read as zeros was deleted without a log line. A flipped bit in `format.json` or in a copy of the anchor
stopped the node, often with an error that blamed an intact file.

## Cause

Erasure overwrote a secret under its own name, so zeros passed for an interrupted erasure. `initial-key.json` had the
same mistake. The metadata had no checksum, and its copies were never used for repair.

## Fix

A secret is renamed before it is overwritten, so zeros under its own name are corruption. The conversion to version 4
completes an erasure that an earlier release began. `format.json` has a checksum and a second copy. A copy of the anchor
is replaced if it is malformed, or if the other copies or the records' checksums confirm the right one. Otherwise the
error names the file and both causes.

The documents disagreed on whether such a file stops the node or is repaired. Repair is the stronger promise, so it
holds now.

## Test

`zeroed_secret_is_corrupt_unless_an_earlier_release_was_erasing_it`, `repairs_each_metadata_file_from_its_other_copies`,
`names_a_format_file_that_has_no_intact_copy` and `repairs_its_copy_of_the_anchor`.

## Cost

One more directory sync per erasure.
