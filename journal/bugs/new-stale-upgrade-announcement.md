# A stale announcement split an upgrade

Found by a model testing the operator's tools.

## Symptom

Three of four members scheduled an upgrade, and one of them crashed or postponed it long before the height. The other two
switched, and neither wire version had a quorum.

## Cause

A peer's last announcement counted forever. So did that of a member without a share, although the recovery after a switch
needs `q` share holders.

## Fix

Once the last announcements would suffice, the node repeats the handshakes, and counts only the peers that answer. The first
switch counts only share holders. `upgrade-switching-rule.md` has the options.

## Test

`last_announcement_of_a_stopped_member_does_not_count` and
`only_the_first_switch_needs_prepared_share_holders_and_successors`.

## Cost

One more handshake per pair of members and direction. By calculation the switch follows its height by about 5.4 s at 400
members, during which certification continues. That size was not run.
