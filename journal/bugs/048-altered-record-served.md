# A record with a valid CRC-32 and altered content was served

Found by a model reproducing the known safety issues.

## Symptom

With 15 bits flipped in the pattern of the CRC's polynomial, the node served a wrong block hash.

## Cause

Reads checked only the CRC-32.

## Fix

A separate file holds 8 bytes of the SHA-256 of each verified record. If that is missing or differs, the read verifies
the signatures.

| option | verdict |
| --- | --- |
| Verify signatures at every read | 58 µs per record in batches of 256, against 0.42 µs for a whole read with a digest |
| Verify at the first read of a process | It misses a later change, and repeats the work after each start |
| A digest inside each record | It rewrites every history, which the preceding release must still read until an upgrade is confirmed |
| A separate file as a cache | Chosen. It needs no sync and no migration |

Whoever can write the directory can forge a digest too. `audit` and every client verify the signatures.

## Test

`never_returns_an_altered_record_with_a_valid_checksum`.

## Cost

8 bytes per height, and one SHA-256 per record read. A record that an earlier release stored costs 58 µs once. Both
times are from one run on a busy machine.
