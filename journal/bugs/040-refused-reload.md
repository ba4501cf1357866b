# After a refused reload, the node exited at the switch

Found by a model testing the operator's tools.

## Symptom

A second reload with a mistyped `upgrade_binary` was refused, and the node reported no problem. At the height, and at every
later start, it exited with 1.

## Cause

The accepted settings existed only in the memory of the old binary. The new one read the refused file. A syntax error had
the same effect.

## Fix

A refused reload raises `config_refused`. The old binary passes its settings on in `PELAGIC_ACCEPTED_CONFIG`, which the new
one uses if it cannot load the file. The record of the switch names the binary, so after a switch an unusable
`upgrade_binary` stops neither binary's start, and raises the same problem. A file that cannot be parsed still fails a later
start, with its line number.

Reporting the problem alone would have left the exit in place. Refusing to switch would also have taken the node out of the
committee.

## Test

`next_binary_runs_with_the_settings_before_a_refused_reload`.

## Cost

None.
