# A candidate was ready without the initial key that it had registered

**Found by** a model testing the operator's procedures, and by `disk-losses` seeds 123617 and 126637 at 858bc9c's schedule.

**Symptom.** A registered candidate moved to another host, and was ready. It missed its handoff, one member lost its disk after the seal,
and the chain stopped for good.

| | cause | fix |
| --- | --- | --- |
| A returning member | Without its new initial key it looked `retired`, a state in which no key was required. | A non-member without a share needs an unspent initial key. It stays `retired`, but reports `no_key`. |
| A candidate that signed again | Any unspent key sufficed, although the next roster follows from earlier registrations. | No joiner is restored before the seal that lists it. Its problem is `joining`. |
| A returning member that lacked the sealed table | It was `active`, since no table showed an unspent key. | It is `joining`, and not restored. |
| A leaver between its erasure and `retired` | It got a joiner's message, which told it to register. | It gets that of a former member. |
| The runbook's check | `share_holder_margin` ignored the next committee until the seal, so it allowed maintenance during a handoff with an absent joiner. | From the first registration, it also counts the receivers that are present. |

**The common cause.** Earlier fixes inferred from the rosters that a node had seen which identity the chain would name. The chain may name any
unspent one, in any later epoch, when the node is down. Nor does a disk show which identities exist. So only a share makes a joiner ready now, and the members' margin relies on no earlier answer of a joiner.

| option | why not |
| --- | --- |
| Compare the keys with `public-identity.json` | It is not among the files that a move copies, and a new signature overwrites it. |
| Exempt a node that has held a share since its start | Built first, to spare ordinary retirements an alert. A model testing it lost the key again: a member that had moved got its share from a refresh, and left later. |
| Await the next roster or seal | Built second. A model registered the new identity an epoch late, and lost the key on real processes. |
| Await a roster that names a held key | That handoff can carry over, and the next roster can name the lost one. |
| Seal a handoff only if each joiner has registered a fresh key | One dishonest joiner would veto every handoff (P8). Members cannot tell it from an absent one, with or without its key. |
| Erase the old shares only once each joiner holds a share | One dishonest joiner would keep them forever (S10). |
| Derive initial keys from `identity.json` | A backup of that file would decrypt recorded transcripts, and a wiped leaver could regain a former share (S13). |
| Exempt a candidate that holds the key of its first identity | Built third, to keep ordinary joiners ready. A rollback defeats it, and a model testing it lost the key after the documented removal of a corrupt second key. |

**Real processes.** An operator stopped the candidate only once it was ready, and the roster of the next epoch named the lost key. With a moved candidate and
a disk lost after the seal, the chain stopped in 2 of 2 runs before this fix, and in 0 of 2 after it. The same held for a rolled-back candidate, and a disk
that the operator wiped only if the margin allowed it. Each control without a lost key passed.

A member that had lost the key of its return was [fixed later](new-lost-key-of-return.md).

**Cost.** Every retired node reports `no_key`. Every joiner fails `/readyz`, and logs `joining` each minute, until its handoff.

**Tests.** In the simulator's `safety/`: `wiped_former_member_outside_every_roster_lacks_its_initial_key`, `member_that_has_lost_a_new_identity_lacks_its_initial_key_after_it_leaves`,
`joiner_with_a_new_identity_is_restored_only_by_its_handoff`, `returning_member_is_joining_and_not_restored_without_the_sealed_table` and `margin_excludes_*`, of which
`processes/readiness.rs` has one too. Also `joiner_that_is_rolled_back_to_its_first_identity_is_not_restored`.
