# 142: The signed report had false scores, or was lost

- **Found by** two models that tested 0.4.0 on processes. The proposer's choice was known from the design.

| symptom | cause | fix | test in `protocol/participation.rs`, and its result without the fix |
| --- | --- | --- | --- |
| Distant honest members scored 14 to 25 on a chain with batches. | A member that lags skips the witnesses, and sent no `LateVote` because it had voted. The witness only allowed for its own lag. | A member sends one unless the witness was sent its vote of view 0, or the bitmap shows that vote. The witness's rule for lags is deleted. | `members_that_lag_alone_score_100`: 67 |
| A member without a chain node scored 53. | A vote of a later view needs no block, and counted. So did its bitmap. | Only view 0 counts. | `member_without_blocks_scores_0_on_a_chain_with_forks`: 40 |
| Leavers that ran `decommission --wait` took the report with them. | `can_delete_data` did not await the paced broadcast of the tally, which was sent only twice. | A leaver repeats it until it has the seal, or until the report timeout, and may delete its data only then. | `leaver_keeps_its_data_until_its_tally_is_in_a_report` |
| A dishonest proposer could publish a member's worst honest tally. | It chose any `2f + 1` tallies. | [Reviewers ask the omitted witnesses](../design/complete-tallies.md). | `proposer_that_selects_the_worst_tallies_gets_no_signature` |

**Cost.** In a lag, up to `f` unsigned messages per sampled height: a burst of 40 blocks at 13 members takes 157 messages per height instead of 154.
A leaver's `can_delete_data` comes after the seal. With a member down, a seal takes half a turn longer.

**A failed first version** sent a `LateVote` from every member that had skipped the witness, and opened a sample for every height. That would also have measured absences
while all members lag, but took 164 messages per height, and `reconnection_repeats_a_whole_backlog_under_jitter` took 2.07 s.
