# Review of agreement and durability, before 0.3

A model that wrote none of the code read `safety/`, `finality/`, `validator/`, `consensus/`, `certification/`, the
replica, the control log, the migration and the journal's files at fa78750. It looked for violations of P1, P4, P5 and
P7, permanent stalls and panics. This is no security audit. It found four faults, so it is not the pass that finds none.
Each has a test with four members, and a control, in the simulator's `safety` binary. The fourth was fixed later.

## 1. A returning member votes again in its former epoch (P1, P5). Fixed

`docs/membership.md` tells a retired leaver to delete its data, and to keep its keys for a return. That node starts at
the genesis. If it reaches only a dishonest member and one that lags, they are the `f + 1` intact journals that its
recovery needs, and it is a member of its old committee again, without its locks.

`returns.rs` observed two decisions at position 0 of log 1, and height 2 served after 26. By counting, two certificates
for one height follow at 13 members with two leavers: 4 dishonest members, 4 unlocked ones that lag and the returner
decide a CarryOver, and 9 old shares sign under it. That was not run.

| option | result |
| --- | --- |
| Tell operators to keep the journal | The safe case would depend on a note. |
| Exclude the epochs before the identity's `first_epoch` | The operator chooses it, and it may be 0. |
| Count only intact journals in a poll | The returner's is intact after one recovery, and joiners would wait for each other. |
| Require a share | Chosen. A retired member has erased every key that yields one for its former epochs, and every correct member can derive one while it recovers (P7). |

So S13 requires a live share for a signature in a log, and recovery counts only members with a share. Block votes need no
such rule, because a certificate needs `q` shares. The cost: once the key is lost, a restarted node no longer serves
`latest`. With four members the rule of recovery alone passes the tests, so S13 has a unit test, an invariant and a
mutation. The seeded search does not delete a leaver's data. A poll of the genesis log still counts members without a share.

## 2. The only copy of a receipt is found corrupt at run time. Fixed

A power loss drops an unsynced receipt from all histories but one, whose record is corrupt, and `f` members stay down.
The others need that member's share to sign the receipt again. It had counted the height as final, and only asked them for
a copy. Nothing was final in 1,200 s. The simulator had shown every corruption at a start, which works, and had never
delivered `Input::HistoryLost`. It now does for odd heights.

After four failed attempts the ledger reopens the height, as a start would. Reopening at once would fetch up to an epoch
again for each corrupt record.

## 3. A restart restores evicted blocks. Fixed

The journal had each submission and no eviction. With 40 private blocks per member, a restart, and then a common lowest
block, each member signed 41 timeouts. A collector keeps 24 per sender, and so dropped the needed one at every retry.
Nothing was final in 200 s. The journal now records evictions. Applying the limit during replay instead could evict a
block that the running validator had kept, because replay does not know when a finalization pruned that height.

## 4. A vote quorum with a mistaken round. Fixed later

`f + 1` chain nodes submit heights 3 and 4 with rounds that are too low, and a dishonest member completes the vote quorum
of height 4. The corrected height 3 becomes final with a round above that quorum's. S4 forbids signing the quorum, and its
holders never leave the view. Height 4 was not final in 1,200 s. The cause is that an instance names its parent by hash,
without the round. [mistaken-blocks.md](../design/mistaken-blocks.md) has the fix, which is none of these options.

| option | result |
| --- | --- |
| Drop the quorums and locks that the final round rules out | Unsafe, by reading. Locks on two rounds of one hash, from views 0 and 1, can certify one child together, and the dropped ones would no longer protect its parent. |
| Drop only the quorums | A member that has locked one still stalls a quorum of exactly `q`. |
| Refuse a corrected round after a vote | The stall of [mistaken-blocks.md](../design/mistaken-blocks.md). |
| Name the parent's round in the instance | Removes the cause. It changes what votes sign, so the locks in journals of 0.1 and 0.2 need a migration. Not built. |

## The proof of S4

It holds for `rules.rs` and `signer.rs`.

- `try_lock` accepts only the current view, and a vote is recorded with its view, so a vote above `v` follows the lock.
- A vote that a timeout quorum justifies has no `quorum_view`, and releases no lock.
- A justifying vote quorum may be from a later view than the vote. Steps 2 and 3 order quorums by time, which covers that.
- A lock that recovery assumes is not extensible, and neither 0.1 nor 0.2 stored one as a lock.
- The proof takes `x` to be one value, but the code finds a parent by hash. With two rounds of one hash, the steps still
  exclude every other hash. Two parents of one hash are excluded by assumption.

## Read without a finding

- The checkpoint: its order with snapshots and history syncs, early final heights, jumps on a certificate without a receipt.
- Replay with a corrupt log, entry or committee; the order of sharings after a jump; erasure after a power loss.
- S6 and S7 with pipelined receipts and variants; S12 with outdated claims.
- Reservations and ceremony numbers of 0.1; the first checkpoint of a journal of 0.2.
- Torn appends and replacements, stale frames, and a missing journal file.
- The `expect` calls of those modules that peer messages reach, and heights of `u64::MAX` from the chain API.

`RecoveryPoll::record_reply` raises a reply's log position to its certificates' epoch, but `handle_status` has removed
those before. No violation follows: the ledger has them, and publication waits for them. Ceremonies were not reviewed.

## Changed fault tests, since fc3d2f0

| test | verdict |
| --- | --- |
| `audit/views.rs`, one fork with late locks | Weaker: the attacker no longer proposes. The former test was a known failure, and its claim is still not met. `docs/security.md` states the amortized P6. |
| `audit/views.rs`, `failing_proposers_delay_no_fork_after_the_first` | It skips 12 rounds, which are four forks, not one. |
| `audit/views.rs`, the others | Stricter: they time the slowest correct member, and two known failures now run. |
| `deadlocks.rs` | Stricter: both orders of the blocks. |
| `restarts.rs` | As strict: a timeout quorum for the rival replaces the removed report of a split. |
| `refusals.rs` | Justified by replacement and eviction. `Conflict` now has only a unit test. Its low rounds are all below the final one, which hid finding 4. |
| `forks.rs` | Unchanged. |
| The latency check of seeds with forks | Stricter: the limit of 10 s stays, and a percentile is added. The run continues until the percentile holds, so it bounds only the long-run rate. |
| `processes/operation.rs` | As strict. The pause removes a race with the refusal of a late `upgrade_height`. |
