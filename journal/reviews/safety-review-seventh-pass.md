# Seventh pass over safety, before 0.3

A model that wrote none of the reviewed code searched for violations of P1 and P4. The last commit whose code it read is 579f62a.
It read the agreement rules of `safety/`, `finality/`, `replica/`, `consensus/`, `certification/`, the catch-up, the control log,
the node's storage and driver, and the history's files, including both fixes of the [sixth pass](safety-review-sixth-pass.md).
This is no security audit, and nobody else has reviewed its fix, 55d9f85.

It found one violation of P1, P4 and P5, which those fixes had left. So it is not the pass that finds none.

## A recovered height was only in the history. Fixed

1. A, B and C sign the receipt of a height that D misses. The chain then submits no block.
2. B's disk is rolled back. B recovers, fetches the height and syncs it, so it no longer counts as faulty. Unlike A's, its journal
   has no lock, certificate or checkpoint of that height.
3. B's record of that height becomes corrupt, which is no fault. C's disk is rolled back, and A is unreachable.
4. B, C and D recover from each other, serve a lower height, and certify a sibling.

The tests are in `safety/rollbacks.rs`. Each failed with P5 before the fix. The seeded search still counts a member with a lost
disk as faulty for good, and so cannot find this.

| B gets the height | before the fix, without the check of P5 |
| --- | --- |
| during its recovery | P1: two blocks at height 4 |
| after a recovery that knew of it | P1: two blocks at height 4 |
| after a recovery to which only its vote quorum was reported | no second block |

| option | result |
| --- | --- |
| Add the checkpoint to each write that syncs recovered heights | Not enough: the third test still fails. |
| Also count the heights up to the highest vote quorum as recovered | Chosen. Such a height costs a sync only if the member does not sign its receipt. That cost was not measured. |
| Count a whole window of heights as recovered | Not built. It needs no reported quorum, but could cost 32 syncs per start. |

A peer reports at most 18 vote quorums, lowest first. By reading, a height above those can still escape the fix. So
`docs/security.md` counts the member as faulty until it has a checkpoint that excludes the height, which its next compaction,
log entry or recovery writes.

The checker requires the first checkpoint, and a mutation that removes it fails 32 of 40 seeds. Only the explicit tests cover
the later ones. With the fix, 400 seeds pass.

## Read without a finding

| subject | what was tried |
| --- | --- |
| the syncs of af365bc and 69ca554 | A write in flight when a recovery ends; the order of history insertions and journal writes; a second recovery, a jump or a reopened height before the heights arrive; a receipt that raises `covered_height` first. |
| the added checkpoints | One at an early final height, and one after records of 0.2. Snapshots and changes of the head already wrote both kinds. |
| concurrent view timers, a shared incumbent | They choose when to vote or to sign a timeout. Each vote passes through the signer, and names a candidate or the value of a verified quorum. |
| following the expected proposal | It selects the branch of later votes. S4 reads only locks and certificates, and S14 spans all instances of a height. |
| the control log | A decision is applied only once it is stored, and its checkpoint precedes every signature at the next position. |
| the node's files | A concurrent commit beside an insertion, a reader's sync beside the writer's, and a killed process before a power loss. |

## Changed fault test: ten upstreams per relay (579f62a)

In the failed run of `regions/collectors-paused`, one relay followed the members 205, 279, 371 and 395. Its log and the fault
records show that all four were among the 133 paused. All 180 heights became final. No promise covers a relay without a live
upstream, so the test was wrong: with three relays, it fails a correct product in about 3.6% of the runs.

By reading, it is as strict for the committee. The seed, the selection of the paused members, the limits and the verdicts are
unchanged. Upstreams are still drawn without knowledge of the targets, so a relay still has to tolerate paused ones.

- A relay serves the first copy of about 6.7 live upstreams, instead of 2.7. Its latency can be lower, and a slow validator is
  less likely to show in it. That was not measured.
- The change also applies to `targeted-pauses` and `hosts/upgrade`.

Ceremonies, the handling of secrets, the collectors and the curve arithmetic were not reviewed.
