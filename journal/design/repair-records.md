# Recording the repaired members

**Problem.** A repaired member that [returned to its original disk](../bugs/new-return-to-a-disk-lifts-the-repair-bound.md) helped again. Nothing on that disk shows the repair, so the other members must remember it.

| option, argued and not built but for the last | result |
| --- | --- |
| List the repair beside the identity file | Covers a return on the same host only. |
| Keep a repaired share in memory only | No format changes, and a temporary disk holds nothing. But the member is ready, so another disk may be replaced, and its restart then loses the group key. |
| Help only in the process that made the fresh key | Also covers a restored copy, but not a paused process. With four members, any restart would end the repairs of its sharing. |
| A returning member asks its peers whether they have helped it | Needs the same records, and proofs too: one false answer would disable every helper. |
| **A helper records its receivers, and refuses a request that names one as a helper** | Chosen. Two quorums share a correct helper. |

## Two rounds

With one round, a helper can answer request A, which names B, before it records B, which later returns and answers A too. Different helpers can see such requests in different orders, so no request need omit all other receivers.
So a receiver asks for summands only after all `q` helpers have recorded it. Each other repaired member was then recorded before the last such round began. A dishonest receiver can skip the first round, but counts as faulty anyway.

## Where the record is

| option | result |
| --- | --- |
| A blob, or the journal | Either can be lost while the key remains. A missing one would have to end helping, and the sharings of 0.4.0 have none. |
| An ordinary secret per receiver | Up to 266 keys in a vault that may have room for few, and as many entries in the list of erased secrets. A start asks to remove a corrupt one. |
| **A plain file in `secrets/`, of which only the name counts** | Chosen. It is lost or migrated with the key, corruption leaves its name, and a running node restores a deleted one. One that is deleted while the node is stopped counts like a rollback. |

## Refusals have no proof

A proof would be the receiver's signature, and so a file whose content matters. Instead the receiver omits either the named member or the claimant. It first believes every claim, so one refusal names all members to omit.
If that leaves no quorum, it requires more claimants per name, and omits the others. At `f + 1`, dishonest members exclude only themselves, as a refusal already could.

## Cost

- One more round trip, and at each helper one synced file per receiver and sharing: 266 for 133 receivers after the seal. Sixteen are queued at a time.
  Of 31 processes on four busy cores and tmpfs, ten wiped ones had both shares after 1.13, 0.92 and 1.69 s, against 0.65, 0.94 and 0.82 s before; only the former build was a release build. Real disks and 400 members were not measured.
- The write waits behind those of secrets, so a helper whose vault fails may time out.
- A member that has asked for a repair cannot help with that sharing any more, even if the repair never ended.
- A tester found that a member which returns asks for no refresh, so its record lasts for the next epoch too. With four members, a loss after that epoch's seal then waits for the boundary; the former build repaired it, beyond the bound. A helper could tell each recorded receiver so, which would then ask; that was not attempted, for lack of time to test it. `refresh_supersedes_the_repaired_share_of_the_next_epoch_even_after_a_return` is expected to fail.
- `lost_queries_and_answers_are_repeated` failed at first: with a third of the messages lost, two rounds did not fit into 60 s of doubling timeouts. Queries are now repeated at the initial interval, and only the choice of other helpers waits longer.
