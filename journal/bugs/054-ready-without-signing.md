# A node was ready although its votes did not count

**Found by** models that tested the operator's procedures.

| symptom | cause | fix |
| --- | --- | --- |
| A restarted member was ready before its chain node ran, so a rolling restart stalled the chain. | `no_blocks` counted its timeout from the start. | It lasts from the start until a submitted block is final. |
| A member whose chain node submitted wrong rounds looked healthy. | Only hashes were compared with final blocks. | `chain_diverged` while the last final submission had another round or parent. |
| An isolated joiner stayed ready, even once it was a member. | `no_quorum` applied only to members. | It also applies to a joiner or leaver whose final height has not changed for the timeout. |
| A member whose storage thread hung followed the certificates of later epochs, and was ready. | The status fell back to the last known committee. | That is a deficit, reported as `behind`, and `has_share` is false. |

**Tests.** `restarted_member_is_ready_only_while_its_chain_node_submits_the_final_blocks` in `processes/readiness.rs`,
`isolated_joiner_or_leaver_has_no_quorum` in `diagnostics/problems.rs`, and `member_whose_log_lacks_the_final_epoch_is_not_restored`
in the simulator's `safety/restoration.rs`.

**Cost.** If the chain submits in batches, a restarted member is unready until the next batch: up to 384 s with Ethereum's `finalized` tag.
