# Late answers postponed a repair's timeout, and helpers logged nothing

**Found by** [a review](../reviews/0.5-share-repair.md), by reading. No release had either.

**Cause.** Each answer restarted the round's timeout, so `f` dishonest helpers that answered in turn made one round last `f` timeouts. And only the receiver logged a repair, so one with a stolen identity left no trace.

**Fix.** A round ends after twice its timeout. A helper logs each query for its summand, with the receiver.

**Not fixed.** Dishonest helpers can still [take turns](../design/share-repair.md#measurements), one attempt each.

**Test.** `late_answers_postpone_a_timeout_only_to_twice_its_length`.
