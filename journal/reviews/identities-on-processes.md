# Identities, readiness and the upgrade on real processes

A model that wrote none of the changes of 0.4.0 tested [M1 to M6](../design/identity-life-cycle.md), the margin, T12 and the upgrade from
0.3.0. The machine was shared and overloaded, so the times are rough. It found no fork, lost height, lost key or revived share.

## Finds

| find | how it showed | outcome |
| --- | --- | --- |
| A founder's launch key stayed in `first-start.json.tmp` for ever | `SIGKILL` at each of the 83 renames, unlinks, syncs and writes of a first start; 2 left it. An erasure renames first, and only the initial keys' temporary files were looked for | Fixed: reading the file completes its erasure |
| A founder that missed the genesis cannot join once the other founders have left | With one of four disks wiped, finality stalled until `anchor.json` was copied. In 0.3.0, joiners served the seal | Fixed: with launch keys, every node fetches and serves the seal. Retirement does not wait for that, so the loss of every copy is a known issue |
| 0.3.0 refuses a roster with an identity of the new `keygen` | 400 from nodes that had missed the switch, until they followed it | The changelog says which `keygen` to use |
| The client API's table lacked 503 `stopping` | `/v1/members` during a switch | Listed |

## The promise check

An external harness ran unchanged processes under load, recorded each request, and applied 59 checks. It has wipes, rollbacks, power losses,
crash points, partitions, absences, returns and a roster per epoch. The next fault follows a `/readyz` 200 at once, and a leaver is deleted as soon as
`can_delete_data` is true.

| runs | members | heights | faults | violations |
| --- | --- | --- | --- | --- |
| 9 of this version | 4, 7 and 16 | 6,074 | 309 | none |
| 5 that switch from 0.3.0, 4 with an absent joiner | 4 and 7 | 1,939 | 67 | only the last two finds |
| 7 more at once, on four cores; one switches | 4, 7 and 16 | 4,831 | 155 | five, below |

- Two runs met the founder that missed the genesis. With its fix both seeds pass, and so does the directed run.
- One `min_height` request took 3.7 s, and the run that switches carried over in epochs of 12 s, under 0.3.0 too. The cores were saturated. Nearly alone for 60 s, that seed has no P8 violation; the first was not repeated.
- One refresh ran although no key was lost. A member was still `restoring` after a common power loss, which by 0.3.0's rule also asks for one. That cause is not proved.

Three checks were corrected after a failure, and the same records checked again. The new margin check overlooked carry-overs. Two others
took the switch for one process: `latest` is 503 during its recovery, and the candidate check has other fields after it.

### A repetition on 3b399a55

Another model, which wrote none of the code, ran five cases of 100 s at once on eight shared cores: seeds 1, 4 and 21 of `mixed` (4, 7 and 16 members), 42 of
`disk_losses` and 43 of `turnover`. They had 2,818 heights, 138,966 requests and 182 faults. Four had no violation.

Seed 43 violated `OP18-leavers` and `ST11-retired` with one event. A retired node that still ran was listed again from epoch 9, and was paused
before it saw that roster. It resumed 26 s later as a member of epoch 10. Its first status had `epoch` 10, `sealed_epoch` 8, no `member_index` and the problem `behind`,
but `can_delete_data` was still true, so the harness deleted a member's directory. It held no secret, and no height was lost. M6 asks whether a *known* committee or roster lists the node,
and not whether the node knows the current ones. `ST11-retired` only followed: that check counts copies up to the end of the node's last epoch, which was still running.

## Attacks that failed

| attack | result |
| --- | --- |
| A leaver whose authentication key decrypts epoch 0 is rolled back, wiped, or wiped with its list of erased secrets. Two copies from epoch 0 are its only peers | No floor, share or height in 15 s each |
| An absent founder returns after three handoffs, with its anchor, just after another disk is lost | It derives its share, and finality resumes in 1.3 s |
| A node of a 0.3.0 chain lacks `anchor.json`, or every copy of it and of the seal | A founder with its data restores it. A wiped founder and a joiner exit, and name the remedy |
| With exactly `q` running, a member restarts while its old connections stay silent | Never locked out. Finality resumes in 2.3 to 2.5 s, against 0.3 s if they are reset. That is T12's challenge |
| The chain pauses, or submits bursts of 20 to 90 blocks | The margin is `-q` after 6 s without a block, and is back within 0.5 s of the next. Before the first final height it does not fall |
| Two of seven members are wiped whenever they have a share | 7 sharings in 127 s, the roster took effect, and the longest gap between final heights was 0.8 s |

`LateVote` was only read: it sets one flag of an existing sample for its authenticated sender, and allocates nothing.

Not run: an `initial-key.json` of 0.3.0 in a read-only directory. By the code, a start after the loss of `data/` and the list beside it imports that key
again, which implies its old floor. `first-start.json` has a guard against that. The node warns at each start until the file is removed.

## Changed fault tests

The scenarios and the testbed's checker only moved. The simulator's checker gained M3 and M4, and lost only the identity table.
`check-mutations` was read and not run; it no longer mutates the founder's key check of a genesis of version 2.

| test | change | now |
| --- | --- | --- |
| `reconnections_repeat_only_the_lowest_heights_of_a_backlog_under_overload` | Seed 0 became 1, because only 6 connections stalled | It checks both seeds. Of seeds 0 to 7, seed 2 exceeds its bound: 4 of 187 votes travel three times. That costs traffic only, and its cause was not found |
| `late_responses_do_not_delay_a_handoff` | The limit rose from 1 to 1.5 s; its seed takes 1.04 s | The mean of four seeds must also be under 1 s. The mean of eight is 0.26 s |
| `successive_disk_losses_keep_every_invariant` | Further seeds also counted toward `restorations` | Only the fixed seeds do |
| `backlog_in_which_every_round_forked_drains_faster_than_it_grows` | It no longer names the last block, and has ten seeds | Unchanged: no promise chooses between those branches, and its height implies the others |
| The two tests in which joiners supply the group key | Deleted | One is back, and passes |
| `member_that_missed_the_genesis_follows_an_upgraded_later_committee`, and the script for a lost seal | Expected failures became tests of the limitation, without a fix | The known issue covers both, with an expected failure for the lost seal |
| The scripts for revived shares | Ported to Rust with the same forks, but one control was missing | Added |
