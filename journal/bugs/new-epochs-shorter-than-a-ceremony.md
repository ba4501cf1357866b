# No ceremony ends if every epoch is shorter than one

**Found by** a model that searched successive disk losses in the simulator: 2 of 20,000 seeds.

**Symptom.** With epochs of 1.6 s and 2.6 s, and every message at its longest delay, a member that lost its disk never gets a share.
Heights keep becoming final, and every epoch carries over.

**Cause.** In the trace of the first seed, each refresh is abandoned at the lead, and each handoff by the CarryOver. Its Open is decided
0.2 s before that. Nothing is lost or late: the schedule counts heights, and leaves less time than a ceremony's round trips need.

**Options.**

| option | result |
| --- | --- |
| Let a running ceremony continue in the next log | Not built. A CarryOver is the evidence on which that ceremony's keys are erased (S10), so it needs a new kind of entry. It would not suffice: in seed 222067, some logs decide no Open at all, and a registration is bound to its position. |
| Only let a refresh precede the handoff | It doubles the time, and so only moves the limit. |
| Refuse short epochs in a genesis file | The needed length depends on the network's delays. |
| Refresh first, and withhold the CarryOver, wherever a member has asked | Rejected by reading. A dishonest member asks only `f + 1` others. They wait for a refresh that the rest do not endorse. |
| Withhold the CarryOver of every overdue sharing | Rejected: chains with short epochs would pause although nothing is lost. |
| The log decides that the refresh comes first, and the members' claims decide only whether the CarryOver waits | Chosen, as R7. |

**Safety.** R7 changes when a member endorses the Open of a refresh, and when it offers a CarryOver as a candidate. No safety rule reads
the schedule. Each order of entries that R7 produces was possible before, with slower heights: an Open, its Activate and a CarryOver.
A member that defers still votes for a CarryOver that has a quorum.

**Liveness.** All members agree on the logs in which the sharing is overdue, and pursue its refresh there. An unrestored correct member tells
all, so the correct ones defer, and no CarryOver has a quorum. The refresh ends by the argument of P8, unless the time limit comes first.
That grows by `8 W` with each attempt. If only some members defer, either the CarryOver or the refresh is decided.

**Cost.** On such a chain, finality pauses for the rest of one refresh in every fourth epoch once a member has been unrestored for eight, or a dishonest one says so.
If the refresh cannot end, each of those epochs lasts as long as its limit, at most 5 minutes. Longer epochs never pause, so links that cannot carry a
refresh in that time still carry over. A roster still takes no effect while every handoff is too slow.
Deferring the CarryOver for a handoff too would pause finality in every epoch with a roster, and P6 promises that rounds keep being certified.

**A first version** deferred for any unrestored member, for a time that grew with the sharing's age. A model testing it replaced the binaries of
fb28473 one by one, and finality paused for 56 to 80 s: a restart sufficed, and the old members endorse no refresh during the lead. Now only a
member that stays unrestored counts, and the time grows from there. A lost disk among over `f` members of that build still causes such pauses.

**Tests.** Those with short epochs in the simulator's `safety/unfinished_ceremonies.rs`. The one with a roster is expected to fail.

**An attempt to remove the pause.** Four members ran 100 epochs of 0.4 s, with delays of up to 250 ms, and one had lost its disk.

| limit of the deferral | longest pause | the member has a share |
| --- | --- | --- |
| control, without the loss | 0.8 s | yes |
| 0 | 1.1 s | no |
| 1 s | 1.9 s | no |
| 5 minutes, as built | 6.0 s | yes |

A limit that keeps P6 leaves every lost share lost, so that `f + 1` disk losses at any distance in time lose the group key. Keeping both needs the ceremony across
logs of the first option above. The pause stays, as a known issue instead of an exception in `security.md`.
`refresh_does_not_pause_finality_in_epochs_that_are_shorter_than_a_ceremony` is expected to fail.

**The pause is removed.** A [repair](../design/share-repair.md) needs no log entry, so it outlasts any number of CarryOvers. The deferral and its file are deleted, and that test is an ordinary one. A dishonest claim
to be unready pauses nothing any more either. The cost: on such a chain no refresh ever ends, so the share on a lost disk stays valid. A roster still takes no effect; [resuming a handoff](../design/ceremonies-across-the-seal.md#resuming-a-handoff) was not built.

**The deferral is back, for the losses beyond `f`.** Repairs [had to be limited](new-discarded-disks-hold-a-quorum.md) to `f` members per sharing, so without a refresh each further loss would be permanent. A repaired member is ready before the deferral starts.
`loss_beyond_f_does_not_pause_finality_in_epochs_that_are_shorter_than_a_ceremony` is expected to fail.
