/** `deploy-gateways` applies `--confirmations` exactly to a chain without a finalized block. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { assertContracts, createDeploymentFixture } from "../test-support/deployment-fixture.ts";
import {
  type Behavior,
  createErrorReply,
  forwardRequest,
  listTransactions,
  type Provider,
} from "../test-support/provider.ts";

function interceptTag(provider: Provider, behavior: Behavior): void {
  provider.behavior = (exchange) =>
    (exchange.request.params?.[0] === "finalized" ? behavior : forwardRequest)(exchange);
}

test("waits for over 256 --confirmations on a chain that mines on demand", async (context) => {
  const { source, destination, startDeployment } = await createDeploymentFixture(context);
  await source.client.mine({ blocks: 65 });
  interceptTag(destination.provider, createErrorReply(-32602, "hex string without 0x prefix"));
  const deployment = startDeployment({ confirmations: 260 });
  await assertContracts(deployment, source, destination);
  assert.equal(await destination.client.getBlockNumber(), 2n + 260n);
});

for (const [code, message] of [
  [-32000, "invalid block number"],
  [-32700, 'Cannot wrap "finalized" as a json-rpc type; strings must be prefixed with "0x".'],
] as const) {
  test(`applies --confirmations if the node cannot parse the tag, with code ${code}`, async (context) => {
    const { source, destination, startDeployment } = await createDeploymentFixture(context);
    await source.client.mine({ blocks: 65 });
    interceptTag(destination.provider, createErrorReply(code, message));
    await assertContracts(startDeployment({ confirmations: 2 }), source, destination);
    assert.equal(await destination.client.getBlockNumber(), 2n + 2n);
  });
}

test("takes no failed read of the finalized tag for its absence", async (context) => {
  const { source, destination, startDeployment } = await createDeploymentFixture(context);
  await destination.client.mine({ blocks: 65 });
  interceptTag(destination.provider, createErrorReply(-32002, "request timed out"));
  const deployment = startDeployment({ confirmations: 0 });
  assert.equal(await deployment.waitForExitCode(), 1);
  assert.match(deployment.output, /cannot read the finalized block of chain 31338.*timed out/);
  for (const { provider } of [source, destination])
    assert.deepEqual(listTransactions(provider), []);
});

test("prefers the finalized tag to --confirmations after one false genesis block", async (context) => {
  const { source, destination, startDeployment } = await createDeploymentFixture(context);
  const { client, provider } = destination;
  await client.mine({ blocks: 65 });
  interceptTag(provider, (exchange) => {
    provider.behavior = forwardRequest;
    Object.assign(exchange.request.params ?? [], ["earliest"]);
    return forwardRequest(exchange);
  });
  await assertContracts(startDeployment({ confirmations: 0 }), source, destination);
  assert.equal((await client.getBlock({ blockTag: "finalized" })).number, 67n);
});
