# A correction that finality ruled out left the mistake held

**Found by** a model testing agreement and the chain API.

**Symptom.** A block was corrected to a parent on a lost fork. The reply was `can_become_final: false`, but the mistaken version
stayed, and was certified.

**Cause.** The verdict returned before the replacement.

**Fix.** An orphan replaces the block with its height and hash. It has its own journal record, for which the reply waits.

**Tests.** `correction_that_finality_rules_out_removes_the_mistaken_block` in the simulator's `safety/answers.rs` fails at
af20bb4.
