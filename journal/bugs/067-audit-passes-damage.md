# `audit` passed damaged and conflicting data

Found by a model testing the operator's tools.

## Symptom

It exited with 0 on a node that had stopped on a conflict, on a history without `data/anchor.json`, on a zeroed or
truncated history, and on one whose records all held the same certificate.

## Cause

It never looked at the evidence, skipped the history without that anchor copy, could not tell zeros from records that
were never synced, and did not compare a certificate with its position.

## Fix

It fails on conflict evidence, and uses either copy of the anchor, or `--anchor`. Each history sync records the synced
heights, and one that is not intact is corrupt. A record of another height is invalid for every reader. A history that
only an earlier release has opened lacks that record of synced heights, so only its checkpointed ones are compared.

`checkpoint` still accepts a node with conflict evidence: recovery from a fork is its purpose, and `--last-block-hash`
selects the branch.

## Test

`audit_fails_on_lost_misplaced_or_conflicting_certificates`.

## Cost

None beyond that of `torn-writes.md`.
