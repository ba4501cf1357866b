# A reorganization left a gateway without a light client

- **Found by** a tester of 0.4.0.
- **Symptom.** `deploy-gateways` exited with 0 and printed a light client without code. The source then burned tokens that could never arrive.
- **Cause.** Each contract was deployed and forgotten. The sender filled the freed nonce with an empty transfer, and the gateway accepted any address.
- **Fix.** A `Deployment` holds all creations of one chain. Each step reads the code of all of them at one block, and resends the first missing one with its
  own nonce. So no other transaction is ever signed for that nonce, and a later reorganization can only give the same addresses. The source is
  checked again at the end. The gateway's constructor refuses a light client without code.
- **The same kind.** One false chain id became immutable in the other gateway. Each is now read twice. A receipt no longer ends a deployment.
- **Rejected.** Waiting for the `finalized` tag: on a chain that mines on demand it never advances, and on a certified one it needs the Engine API.
  So a creation that is dropped after the command's end, and that no pool keeps, was not noticed. [That was fixed later](new-creation-dropped-after-deployment.md).
- **Cost.** A few reads. The gateway's runtime code is unchanged, so deployed pairs stay.
- **Tests.** `ethereum/test/gateway-deployment.test.ts`.
