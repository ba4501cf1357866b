# An `upgrade_height` that was too high took the node out of the committee

Found by a model testing the operator's tools.

## Symptom

One operator typed 1000000 for 100. The other three members upgraded, and that node stayed at height 100 with
`wrong_wire_version`.

## Cause

The node looked at its peers only after it had a certificate at or above its own height.

## Fix

It follows `f + 1` upgraded members of its committee at any height (`upgrade-switching-rule.md`). Two more places compared
with the configured height: the old binary's handover at each start, and the new binary's check before it converts data. The
record now names the successor's wire version, and both accept that.

## Test

`node_with_an_excessive_height_follows_two_upgraded_members_at_every_start`.

## Cost

A node with a pending upgrade counts its peers once a second.
