# A parse error printed secret keys

Found by a model testing the files that users supply.

## Symptom

With `identity.json` stored as one JSON string, as `jq` without `-r` writes it, the node logged all three secret keys. A
relay's URL in `seeds` was logged with its password.

## Cause

serde quotes the offending value or field name, and the node passed its message on. The check of `seeds` and
`peer_addresses` quoted the entry.

## Fix

An error about a key file has only the kind of defect, the line and the column. A file that starts with a string or
number is refused before parsing, which covers a secret that is given in place of a public file. Errors about `seeds`
and `peer_addresses` name the index or transport key, and at most a redacted value.

## Test

The three `errors_about_*` tests in `crates/pelagic-node/tests/node/storage/secrets.rs`.

## Cost

An error about a key file no longer names the field.
