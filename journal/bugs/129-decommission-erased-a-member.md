# 129: `decommission` erased a sitting member

- **Found by** two models that tested the ceremonies and the runbook of 0.4.0 on processes.
- **Symptom.** Without `--force`, the command erased a member (a) that had retired, was cut off, and was seated again; (b) at whose `client_listen` a retired node answered.
- **Cause.** (a) Nothing in M6 expired. (b) The command checked that some process held the lock, and that some process answered.
- **Fix.** (a) M6 also requires that `q` members of the newest known committee have answered a recent poll, none with a longer log. Every final height has a correct member among those, so the node knows each height that was final before the poll. An answer counts from when its poll was sent, so a paused process gains nothing from its socket's buffer. (b) The status has the directory's device and inode numbers, which the command compares. After the stop, it also refuses a directory with any secret but a floor.
- **Rejected.** A recent final height as the evidence: a dishonest peer can feed an isolated node old heights, and a paused chain has none. The transport key as the name: one key can serve two chains.
- **Cost.** A node that nothing lists keeps polling each member every 15 s, as it did until it retired; more often if the lead is under a minute. A retired node that reaches no quorum is `active` again.
- **Tests.** `isolated_former_member_that_is_seated_again_may_not_delete_its_data`, `retirement_lasts_while_a_quorum_answers_although_the_chain_is_paused`, `leaver_of_a_submitted_roster_is_decommissioned_only_once_it_has_retired`.
