# 137 (J12): A secret that the node's own group could read was accepted

- **Found by** a model that compared the journal and the tests of 0.4.0 with those of 0.3.0.
- **Symptom.** `identity.json` with mode 0640 only caused a warning, even if the node could not remove that access. The test had lost that case.
- **Cause.** An exception for Kubernetes' `fsGroup` applied to every host, where other users may be in the group.
- **Fix.** The exception needs `KUBERNETES_SERVICE_HOST`, which every pod has. `--check-host` checks the key files too, so a scheduled upgrade is refused before a start would fail.
- **Rejected.** Looking for other members of the group: that needs NSS, and misses later ones. The set-group-ID bit that `fsGroup` sets: a team's shared directory has it too.
- **Cost.** Outside Kubernetes, such a node needs a `chmod 600` before the upgrade.
- **Test.** `validator_refuses_secrets_that_other_users_can_read`, with mode 0640 again.
