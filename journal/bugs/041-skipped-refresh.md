# A member that jumped past a refresh could not sign a lost receipt

**Found by** a model that reproduced the known safety limits on real processes.

**Symptom.** After a jump to the next epoch, two power losses and a corrupt record, nothing became final until all members
restarted.

**Cause.** The skipped epoch listed only its first sharing as live, so the member derived no share of the one under which its last
heights were signed.

**Fix.** An epoch whose log has ended activates the sharing of its highest final height, if that is unknown.

**Tests.** `sharing_of_a_refresh_that_a_jump_skipped_is_live_in_its_epoch` fails at af20bb4.
`member_derives_its_share_of_a_refresh_that_its_jump_skipped` in the simulator's `safety/refreshes.rs` fails if the validator does not apply the rule.
