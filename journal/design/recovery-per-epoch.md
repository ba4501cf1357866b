# Recovery ends per epoch

## Problem

B7 promises progress whenever `q` members of the certifying committee are reachable. The recovery poll also waited for two other
committees: [the next one](../bugs/035-restart-needs-next-committee.md) before any signature, and
[the ended one](../bugs/036-late-joiner-needs-ended-committee.md) before applying its seal. The poll also protects P1 and P5, so this
argument and the model came before the code.

## Rules

`C(e)` is the committee of epoch `e`, `H(e)` its handoff height, and `c = ceil(n / 10)` the churn limit. An epoch is *open* from that
of the next height up to the newest sealed one. A committee has *answered* once `q` of its members that hold a share, this one
included, have answered the nonce of this process, and the poller has caught up with their certificates and logs.

1. A process signs in `e`, and in the log that `C(e)` keeps, once the committees of all open epochs up to `e` have answered.
2. Let `r` be its highest certified height at such a moment. It serves `latest` from the final height `r` on, if the committee of
   `r + 1` is among those that have answered. Otherwise it serves nothing, and takes another `r` when the next committee has answered.
3. It applies a decision of `C(e)`'s log after `q` answers of `C(e)`, or after `q - c` if `H(e)` is final here.
4. All else waits for every open epoch, as before: ceremonies, deleting bundles, claiming an intact journal, and S15.

## Argument

At most `f` members of each committee are faulty, which includes a poller that was rolled back.

**Lemma.** Let `C(e)` have answered, and let `h` of epoch `e` have been final before the process started. Then `r >= h`. The receipt
of `h` has `q` signers, each of which stored the certificate first (S6). They share `f + 1` members with the answers, and so a correct
one. It has that certificate or a higher one, unless it has retired and deleted its data. In that case it has no share and does not
count, or it has returned, and reports a later final height. A final height of a later epoch implies that `H(e)` was final (S7), so
then `r >= H(e)`. No step mentions another committee.

**P5.** If `r + 1` lies in an epoch `e` that has answered, then `r < H(e)`. By the lemma, nothing above `r` was final at the start, in
any epoch. So the process may serve every later height as it arrives, also `H(e)` and beyond.

**P1** does not rest on the poll of a correct member: its journal has its votes and locks (S5, S11), and the agreement model restarts
members without any poll. A rolled-back member counts toward `f` until it is restored, and S15 still needs every open epoch. What the
poll adds is that such a member first learns the final heights and reported locks. An instance belongs to one committee, whose members
alone sign and report its quorums, so rule 1 keeps that for each instance in which the process signs.

Rule 1 also adds no new kind of state. A process that recovered just before it learned the seal has always signed the rest of the
epoch on the answers of `C(e)` alone.

**Rule 3.** A log position has one decision, by S1 to S3 and S13, whoever has answered. So applying it is safe, and erasure rests only
on such facts (S10). It lets the process sign and serve nothing: rules 1 and 2 then need `C(e + 1)`. The answers matter only beyond the
fault bound, when the vote keys of a past committee have leaked. The holders of fewer than `q - c` identities still cannot make a
recovering process follow a log without a correct member's answer.

**Progress.** Take `q` reachable correct members of the next height's committee `C(e)`. If they lack the seal of `e`, then `H(e - 1)`
is final, and at least `q - c` of them belong to `C(e - 1)`, which meets rule 3. They then derive their shares, answer each other, and
meet rule 1 for `e`.

## Waits that safety needs

Two quorums of consecutive committees can share as few as `f + 1 - c` members, all of them faulty. So `C(e)` cannot tell whether
`H(e) + 1` is final. `pelagic-model --without RULE recovery breadth-first` prints a counterexample for each rule:

| without | counterexample, with the committees {0, 1, 2, 3} and {4, 1, 2, 3}, and `H(0) = 2` |
| --- | --- |
| `next-committee-before-latest` | 1 is dishonest. 1, 2 and 4 finalize height 3. Member 3 restarts with height 2, gets answers from 0 and 1, and serves 2. |
| `next-committee-before-signing` | 1, 3 and 4 finalize height 3. Member 1 is rolled back to height 2, gets answers from 0 and 2, and signs in epoch 1 without knowing height 3. |
| `holder-answers` | Member 1 is rolled back to height 0. The retired 0 has deleted its data, and 2 lags. With their answers, 1 serves height 1 after height 2 was final. |
| `recovery-per-epoch` | A member restarts after the seal. 0, 1 and 3 alone never sign again. |
| `ended-epoch-answers` | Height 2 is final, and 4 starts without the seal. 2, 3 and 4 alone never sign. |

So a process that starts when `H(e)` is certified serves no `latest` until `C(e + 1)` has a quorum. No height can become final beyond
`H(e)` without that quorum either.

## Options

| option | result |
| --- | --- |
| Apply a seal once `q` members of the committee that it names have answered | Not built. The process would have to verify the entries ahead of its log, and admit peers on their word. Whoever can forge a seal also chooses that committee. |
| Apply every decision without a poll | Safe within the fault bound. Rejected, because fewer leaked keys would then mislead a recovering process. |
| `q - c` answers once the handoff height is final | Chosen. It is the most that a quorum of the next committee guarantees. |
| Claim an intact journal after the first epoch's recovery | Rejected: the process would vouch for locks of the next epoch that it has not asked for. |

## Costs

- A recovery in two steps syncs the history and writes a checkpoint twice.
- Beyond the fault bound, [`f + 1` rollbacks in a past committee](../bugs/103-restored-shares.md) could fork it from backups taken before
  its seal. Now backups from between the seal and the boundary suffice too. No rule can tell those members from the `q` that B7 is about.
- Misleading a recovering process at a final handoff height takes 227 leaked identities of 400 and a forged decision, not 267.
