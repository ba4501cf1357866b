# A restart cleared `carried_over`

**Found by** four models, testing keys, storage, connectors and a record of requests.

**Symptom.** A restart, a jump or a disk loss cleared the flag, and with it the alert that keeps leavers running.

**Cause.** Only applying the CarryOver set it.

**Fix.** The validator already follows an epoch's refreshes back to the last handoff. The flag is set if one of those sharings is
from before this epoch's handoff.

**Tests.** `carry_over_is_reported_after_a_restart_and_after_a_jump` in the simulator's `safety/answers.rs` fails at af20bb4.

**After a recovery.** A tester's lead, reproduced in the simulator: a node reported `carried_over: false` for some milliseconds after the state had become `active`, until
those sharings were loaded. The field is now `null` until then.
`carry_over_is_never_denied_after_a_recovery` shows it.

**A first fix** kept the state `recovering` instead. A jump has always repeated the recovery, and that added little: 2 to 10 ms in the simulator, and on real processes the
state lasted 0.07 to 0.34 s instead of 0.05 to 0.23 s. But a model testing it upgraded a chain of 0.2 on which every disk had been replaced since a refresh. Nobody had the
epoch's first sharing, so all members stayed `recovering` until the next seal. The scrub also took that sharing for live, which kept them unready; it now
repairs it like one of an ended epoch. `member_is_active_without_the_source_of_a_refreshed_sharing` shows both.
