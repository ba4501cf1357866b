# Leavers retired before a successor held the genesis seal

**Found by** a model that reproduced the known safety limits on real processes.

**Symptom.** The genesis members retired while the joiners' downloads of the seal were paused. A member that had missed the
genesis never got the group key, and the chain stopped.

**Cause.** S12 asked the successors only for the history and a share.

**Fix.** The inventory claims the seal, and a leaver that has it counts only such successors. A node that lacks it asks the last
guest that polled it, which a leaver does until it retires. A leaver of a chain without any copy still retires.

**Tests.** `leaver_retires_only_once_a_quorum_of_successors_has_fetched_the_seal` fails at af20bb4.
