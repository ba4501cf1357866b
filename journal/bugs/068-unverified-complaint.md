# `verify-transcript` printed an unverified accusation

Found by a model testing the operator's tools.

## Symptom

With a complaint whose proof was all zeros in the data directory, the command printed "valid transcript", and named a
correct dealer as disqualified.

## Cause

Its report came from the code of `/v1/epochs`, which adds the `complaints-*` blob. A node has verified its own blob, but
this command may read another validator's directory.

## Fix

The report has only the archive's complaints, which the command has just verified. For a transcript of 0.1 it has those in
the entries to which the root commits.

## Test

The complete turnover in `handoff.rs` forges such a blob, and expects the same output as without it.

## Cost

A complaint that the node verified only after it wrote the archive is no longer printed.
