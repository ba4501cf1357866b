# An upgrade after a seal counted only the ending committee

Found by a model testing the operator's tools.

## Symptom

Exactly `q` members were prepared, one of them a leaver, and the height lay between the seal and the boundary. They
switched, and the sealed committee had a quorum on neither wire version.

## Cause

The rule took its members from the certifying epoch alone.

## Fix

The first switch also needs `q` prepared members of a sealed committee, and of the receivers of a running handoff
(`upgrade-switching-rule.md`). Otherwise the node reports `upgrade_overdue`, and keeps certifying.

## Test

`switch_waits_for_a_quorum_of_the_sealed_committee`.

## Cost

Unprepared joiners can delay an upgrade that has few more than `q` prepared members.
