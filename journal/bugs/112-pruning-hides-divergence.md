# A pruned chain node hid a divergence

- **Found by** a model testing the services.
- **Symptom.** The chain abandoned a certified block, and the adapter reported `rpc_failed`.
- **Cause.** To name the lowest contradicted height, it bisected from the first height, and the error for a pruned block replaced the finding.
- **Fix.** The search starts at the top, and a failed read only bounds it. The hashes are also compared before any header is fetched.
- **Tests.** "reports a fork at ... although the chain node has pruned ..." in `ethereum/test/block-submitter.test.ts`.
