# An upgrade with exactly a quorum stalls if one member stops (open)

**Found by** a model that designed the [switching rule](../design/upgrade-switching-rule.md).

**Symptom.** Three of four members are prepared and switch. One of them stops. Three members run, but neither wire version has a quorum.

**Cause.** A switch is irreversible, and the fourth member has no binary to switch to.

**No fix.** Waiting for more than `q` would let `f` members prevent every upgrade. [The rule's file](../design/upgrade-switching-rule.md#what-no-rule-can-do)
has the argument. One more operator's reload ends the stall.

The moment of the switch is not special. Let exactly `q` correct members be prepared, and the other `f` never. They must switch, or `f` members could
veto. They then certify alone, and one may stop at any later time. The `q - 1` others need an unprepared member, so one of two things must hold:

| option | why it cannot be promised |
| --- | --- |
| The new binary also speaks the old wire version | Then it needs no scheduled upgrade. That exists for the changes which rule this out. |
| The upgraded members return to the old binary | It cannot read their converted journals, so it would forget their locks. That is `q - 1` lost disks, far above `f`. |

Staying reversible until the first signature would only move the window by one message. An unprepared member is therefore one of the `f` faults from
the switch on, and this stall has `f + 1`.

**Test.** `quorum_certifies_if_one_of_exactly_a_quorum_of_prepared_members_stops_at_the_switch`, which is expected to fail.

**Reviewed for 0.5.** Changing the rule for later upgrades does not help. A delay that awaits a further prepared member must end, or `f` members could veto, and the test's
fourth member is never prepared. Where more than `q` are prepared, all follow already. The review found [another fault](new-early-start-waives-switch-conditions.md).
