# A share survived retirement in a temporary file

Found by a model testing the storage.

## Symptom

A validator was killed before it renamed its new share, and restarted without `format.json`. It later reported `retired`
with the whole share in `secrets/*.tmp`.

## Cause

A start either created the files or recovered them, depending on `format.json`.

## Fix

Every start recovers the directory. That also recreates a deleted `blobs/`, `rosters/` or `secrets/`, whose absence used
to prevent the start.

## Test

`erases_a_temporary_secret_at_a_start_without_the_format_file`.

## Cost

None after the first start.
