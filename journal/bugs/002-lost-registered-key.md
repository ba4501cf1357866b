# A node was ready without the key that its handoff used

**Found by** three models: two that followed the runbook on real processes, and one that searched successive disk losses in the simulator.

**Symptom.** A joiner was moved to another host, or a member was rolled back, after it had registered a key. All nodes were ready.
One more disk loss left the sealed sharing with two of four shares, and finality stopped for good.

**Cause.** Readiness and `share_holder_margin` looked only at activated sharings. They ignored the key in the running Open, the
registration that the peers still held, and sub-shares that the lost disk had acknowledged. The node did not register again.

**Fix.** Each of the three keeps the node from being [restored](../design/restoration.md). A node learns of a lost registration from its peers,
and replaces it. A member also asks for a refresh.

**Tests.** In the simulator's `safety/restoration.rs`; each fails with the former conditions of readiness:
`rolled_back_member_is_restored_only_once_no_open_can_name_its_lost_key`, `rolled_back_joiner_remembers_and_replaces_its_lost_registration`,
`member_without_the_key_of_the_running_open_is_not_restored` and `member_that_may_have_lost_acknowledged_sub_shares_is_not_restored`.

**Cost.** A new journal record, and longer answers to polls. A node that restarts during a ceremony is unready until its end.
