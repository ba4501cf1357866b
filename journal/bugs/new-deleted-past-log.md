# A deleted log of an ended epoch was not fetched again

**Found by** a model testing the scrub.

**Symptom.** The node was ready, and answered 404 for that epoch.

**Cause.** The scrub listed the existing files, and could not tell a deleted log from one that a jump had skipped.

**Fix.** It visits every ended epoch, and fetches an absent log if the node stores that epoch's first sharing, which only a node
that followed the epoch does. An index of the stored logs would have been one more file to lose. Fetching every absent log would
have made each joiner download all past ceremonies.

That fix left out the genesis log, which has no first sharing, and a model showed it in the simulator. No answer depended on that
file, but the node could no longer serve its decisions. It is now fetched if the node stores the entry that sealed it.

**Tests.** `running_member_fetches_the_deleted_log_of_an_ended_epoch` and `running_member_fetches_the_deleted_genesis_log`.

**Cost.** A joiner's scrub takes as long for one cycle as a genesis member's.
