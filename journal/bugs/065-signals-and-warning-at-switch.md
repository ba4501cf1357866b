# SIGTERM was lost at the switch, and `upgrade_unconfirmed` logged no warning

Found by a model testing the operator's tools.

## Symptom

A node that got SIGTERM a few milliseconds after its start handed over to `upgrade_binary`, and ran on. A node that awaited
its upgrade certificate logged one INFO line.

## Cause

The handler queued a stop, and `exec` discarded the queue. The wait for the certificate precedes the diagnostics, which log
the warnings.

## Fix

Every thread of `pelagic node` blocks SIGTERM, SIGINT and SIGHUP, except one that exists while the node runs. The handler
sets a flag, which the process reads after it has joined that thread, and before `exec`. A later signal stays pending until
the next binary has its handlers. Checking only the queue would have left a window between that check and `exec`.

The wait logs through the same `Warnings` as every other problem.

## Test

`signals_keep_their_effect_during_the_switch` and `converts_no_data_until_a_peer_announces_the_certificate`.

## Cost

One idle thread, and the `signal-hook` crate.
