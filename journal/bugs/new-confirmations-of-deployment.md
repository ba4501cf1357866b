# `--confirmations` of `deploy-gateways` hung, or replaced the `finalized` tag

- **Found by** [a review](../reviews/0.5-connectors.md), by reading. Both reproduced on anvil.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With 260, the command never ended on a chain that mines on demand | It sent at most 256 empty transfers | The limit is 256 plus that option |
| While reads of the tag timed out, it succeeded with contracts that were not final | Every error counted as a missing tag | Only null, -39001, -32602 and the texts for a missing or unsupported block do. Any other error ends the command before a transaction |
| One false genesis block did the same | The tag was read once | Height 0 is read again |

- **Cost.** A node without the tag that answers in yet another way cannot be deployed to. The error quotes its answer.
- **Tests.** `gateway-confirmations.test.ts`.
