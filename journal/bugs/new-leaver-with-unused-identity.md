# A leaver with an unused identity never reported `retired`

- **Found by** a model reading the runbook.
- **Symptom.** A member signed a new identity that no roster introduced, as for `--staker`, and left. It stayed `joining`, so the runbook's wait did not end.
- **Cause.** That identity can enter a roster for up to 1,024 epochs, so the node keeps its initial key. The runbook named no way out.
- **Fix.** The runbook has one: erase that key once nothing registers the identity. The node then retires by the usual rule.
- **Rejected.** Erasing it automatically: a member that is evicted while it renews its identity could be elected again without its key, which counts as a
  fault. Reporting `retired` with the key: that state promises that no secret is left.
- **Later.** Such an identity now [expires with the departure](new-lost-key-of-return.md), so the node erases its key itself.
