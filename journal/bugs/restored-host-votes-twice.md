# A restored host of a test network voted twice

- **Found by** a model that [reviewed](../reviews/0.5-last-liveness-fixes.md) 64f67ffd, on processes.
- **Symptom.** After a disk loss, the operator copied `hosts/ADDRESS` of `provision` again, as deployment.md says. Its peers stored `double_vote` evidence against the honest member: [bug 143](143-double-vote-after-lost-journal.md) again.
- **Cause.** That copy has a writable `first-start.json` of new keys, which [exempted the start](joiner-abstains.md) from S17's abstention.
- **Fix.** A node whose launch key the genesis file lists gets no exemption, since nobody abstains while the genesis log is open. A `host` that finds `anchor.json` but no `state.json` replaces a lost disk.
  Before it saves a state or starts a node, it erases the `first-start.json` of its joiners, which leaves them the files of an ordinary disk loss.
- **Rejected.**
  - Erasing the file only for a joiner that the chain has seated: `host` may get its first certificate from a member that lags, and a joiner may vote in an epoch that has no certificate yet.
  - `has_new_keys: false` in every file of `provision`: every joiner would abstain again, and lose its first floor.
- **Cost.** On a replaced host, the joiners of later handoffs abstain too, and must catch up before their handoff. A founder that first starts after the genesis abstains, as it did before 64f67ffd.
- **Not covered.** A copy that is started without `anchor.json`, against the manual, while founders still serve the genesis. Its founders abstain, and its joiners do not.
- **Tests.** `restored_hosts.rs`, for a founder and for a joiner. Both showed the evidence before the fix.
