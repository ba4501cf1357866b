# `--confirmations` did not apply to a node that cannot parse the `finalized` tag

- **Found by** [a review](../reviews/0.5-last-connector-fixes.md), with a proxy before anvil. No such node was run.
- **Symptom.** If the answer was "invalid block number", or a demand for the prefix `0x` with another code than -32602, `deploy-gateways` failed with any options. 0.4.0 did not read the tag.
- **Cause.** Those texts counted as a failed request.
- **Fix.** They count as a missing tag. A timeout still does not.
- **Open.** Yet another text still prevents a deployment. The error quotes it.
- **Tests.** "applies --confirmations if the node cannot parse the tag" in `gateway-confirmations.test.ts`.
