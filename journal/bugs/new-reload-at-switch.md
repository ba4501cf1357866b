# SIGHUP during the switch killed the node

Found by a model testing the operator's tools.

## Symptom

A reload in the milliseconds after `switching to upgrade_binary` ended the process.

## Cause

`exec` restores the default action, which held until the new binary had installed its handlers.

## Fix

The signal is blocked across `exec`, and from the start of `pelagic node` (`bug-065-signals-and-warning-at-switch.md`).
Ignoring it would have dropped a reload that follows the read of the file.

## Test

`signals_keep_their_effect_during_the_switch`.

## Cost

None.
