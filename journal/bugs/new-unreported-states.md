# Four states that the status misreported

**Found by** models testing the core, the repairs and the readiness.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A member with an unreadable roster was ready, although it endorsed no handoff. Enough of them carry the epoch over. | [That wait](new-unreadable-roster-lost-to-default.md) was no deficit. | It is `restoring`, and asks for the roster, until it has one or the handoff opens. | `default_roster_does_not_replace_one_that_is_unreadable_at_a_restart` |
| A `behind` node paired the new `epoch` with its former `member_index`. | The index came from the newest stored committee. | It is that of the reported epoch, or `null`. The first version also gave `null` at the genesis, which `member_index_belongs_to_the_reported_epoch_at_the_genesis_and_during_a_repair` shows. | `member_whose_log_lacks_the_final_epoch_is_not_restored` |
| A leaver reported no `no_quorum` while its successors lacked `q` share holders. | Only a certifying member counted the holders. | A leaver or joiner does too, once no height has become final for the timeout. | `leaver_has_no_quorum_in_a_stall_for_want_of_share_holders` |
| While the chain paused, a candidate reported `no_quorum`, and every member as unreachable. | It probed on the Certification lane, which refuses guests. | A guest probes on the Background lane. | `node_outside_every_roster_reaches_the_members_with_its_probes` |

The carry-over itself stays: endorsing the default roster instead would seal other members than the chain chose.

**Cost.** None.
