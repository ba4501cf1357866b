import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { PelagicGateway } from "pelagic-contracts";
import { type Address, encodeDeployData, type Hex, parseTransaction } from "viem";
import { privateKeyToAddress } from "viem/accounts";
import { waitUntil } from "../../clients/test-support/helpers.ts";
import { TestChain } from "../../clients/test-support/test-chain.ts";
import { type Anvil, FUNDED_ADDRESS, FUNDED_KEY, startAnvil } from "../test-support/anvil.ts";
import { createFalseReply } from "../test-support/false-replies.ts";
import {
  FAULTS,
  forwardRequest,
  listTransactions,
  type Provider,
  startProvider,
} from "../test-support/provider.ts";
import { ServiceProcess, writeTemporaryFile } from "../test-support/service.ts";

/** anvil's `finalized` tag trails its head by 64 blocks, so it starts at the genesis block. */
async function createFixture(context: TestContext) {
  const startChain = async (chainId: number) => {
    const anvil = await startAnvil(context, { "chain-id": chainId });
    const id = await anvil.client.snapshot();
    return {
      ...anvil,
      provider: await startProvider(context, anvil.url),
      dropBlocks: () => anvil.client.revert({ id }),
    };
  };
  const [source, destination] = await Promise.all([startChain(31_337), startChain(31_338)]);
  const startDeployment = () =>
    new ServiceProcess(context, "deploy-gateways", {
      anchor: writeTemporaryFile(context, JSON.stringify(new TestChain(2).anchor)),
      "source-rpc-url": source.provider.url,
      "rpc-url": destination.provider.url,
      "private-key-file": writeTemporaryFile(context, FUNDED_KEY),
    });
  return { source, destination, startDeployment };
}

/** Runs `action` before `provider` forwards the first transaction with `nonce`. */
function interceptTransaction(
  provider: Provider,
  nonce: number,
  action: () => Promise<unknown>,
): void {
  provider.behavior = async (exchange) => {
    const { method, params } = exchange.request;
    if (
      method === "eth_sendRawTransaction" &&
      parseTransaction(params?.[0] as Hex).nonce === nonce
    ) {
      provider.behavior = forwardRequest;
      await action();
    }
    return forwardRequest(exchange);
  };
}

async function assertContracts(
  deployment: ServiceProcess,
  source: Anvil,
  destination: Anvil,
): Promise<void> {
  assert.equal(await deployment.waitForExitCode(), 0, deployment.output);
  const addresses: Record<string, Address> = JSON.parse(deployment.standardOutput);
  for (const [name, address] of Object.entries(addresses)) {
    const { client } = name.startsWith("source") ? source : destination;
    assert.ok(await client.getCode({ address }), `${name} has no code`);
  }
}

test("resends the light client's creation that a reorganization drops", async (context) => {
  const { source, destination, startDeployment } = await createFixture(context);
  interceptTransaction(destination.provider, 1, async () => {
    await destination.dropBlocks();
    await destination.client.mine({ blocks: 2 });
  });
  await assertContracts(startDeployment(), source, destination);
  assert.ok(listTransactions(destination.provider).every(({ to }) => !to));
});

test("resends the source's gateway that is dropped while the destination's is pending", async (context) => {
  const { source, destination, startDeployment } = await createFixture(context);
  interceptTransaction(destination.provider, 1, source.dropBlocks);
  await assertContracts(startDeployment(), source, destination);
});

test("waits for finality, and resends the creations that are dropped until then", async (context) => {
  const { source, destination, startDeployment } = await createFixture(context);
  const { client, provider } = destination;
  await client.mine({ blocks: 65 });
  const id = await client.snapshot();
  const deployment = startDeployment();
  const hasCreations = async () =>
    (await client.getTransactionCount({ address: privateKeyToAddress(FUNDED_KEY) })) === 2;
  await waitUntil(
    "two reads of the tag",
    () => provider.requests.filter(({ params }) => params?.[0] === "finalized").length >= 2,
  );
  await client.revert({ id });
  await client.mine({ blocks: 3 });
  await waitUntil("both creations", hasCreations);
  assert.equal(deployment.standardOutput, "");
  await waitUntil("the addresses", async () => {
    await client.mine({ blocks: 8 });
    return deployment.standardOutput !== "";
  });
  await assertContracts(deployment, source, destination);
  assert.match(deployment.output, /warning: chain 31337/);
  assert.doesNotMatch(deployment.output, /warning: chain 31338/);
});

test("outlasts an outage of the server while it waits for finality", async (context) => {
  const { source, destination, startDeployment } = await createFixture(context);
  const { client, provider } = destination;
  await client.mine({ blocks: 65 });
  const deployment = startDeployment();
  const countTagReads = () =>
    provider.requests.filter(({ params }) => params?.[0] === "finalized").length;
  await waitUntil("two reads of the tag", () => countTagReads() >= 2);
  // More than the ten attempts of a creation, each of which has four requests.
  let failureCount = 0;
  provider.behavior = (exchange) =>
    (++failureCount <= 45 ? FAULTS.htmlWithStatus502 : forwardRequest)(exchange);
  await client.mine({ blocks: 65 });
  await assertContracts(deployment, source, destination);
  assert.doesNotMatch(deployment.output, /warning: chain 31338/);
});

test("prints no contract that a chain without a finalized block then drops", {
  todo: "expected to fail: nothing tells when such a chain's block is final",
}, async (context) => {
  const { source, destination, startDeployment } = await createFixture(context);
  const deployment = startDeployment();
  await deployment.waitForExitCode();
  await destination.dropBlocks();
  await assertContracts(deployment, source, destination);
});

test("fails if another transaction takes the nonce of a dropped creation", async (context) => {
  const { source, destination, startDeployment } = await createFixture(context);
  interceptTransaction(destination.provider, 1, async () => {
    await source.dropBlocks();
    await source.client.sendTransaction({
      account: privateKeyToAddress(FUNDED_KEY),
      to: FUNDED_ADDRESS,
    });
  });
  const deployment = startDeployment();
  assert.equal(await deployment.waitForExitCode(), 1);
  assert.match(deployment.output, /another transaction has nonce 0/);
  assert.equal(deployment.standardOutput, "");
});

test("deploys nothing after one false chain id", async (context) => {
  const { source, destination, startDeployment } = await createFixture(context);
  source.provider.behavior = createFalseReply(0, 0, ({ method }) => method === "eth_chainId");
  assert.equal(await startDeployment().waitForExitCode(), 1);
  assert.deepEqual(listTransactions(destination.provider), []);
});

test("a gateway's constructor refuses a light client without code", async (context) => {
  const { client } = await startAnvil(context);
  const data = encodeDeployData({
    ...PelagicGateway,
    args: [1n, FUNDED_ADDRESS, FUNDED_ADDRESS, true],
  });
  await assert.rejects(client.call({ data }), /revert/);
});
