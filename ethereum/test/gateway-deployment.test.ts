import assert from "node:assert/strict";
import { test } from "node:test";
import { PelagicGateway } from "pelagic-contracts";
import { encodeDeployData, type Hex, parseTransaction } from "viem";
import { privateKeyToAddress } from "viem/accounts";
import { waitUntil } from "../../clients/test-support/helpers.ts";
import { type Anvil, FUNDED_ADDRESS, FUNDED_KEY, startAnvil } from "../test-support/anvil.ts";
import { assertContracts, createDeploymentFixture } from "../test-support/deployment-fixture.ts";
import { createFalseReply } from "../test-support/false-replies.ts";
import {
  createErrorReply,
  FAULTS,
  forwardRequest,
  listTransactions,
  type Provider,
  type RpcRequest,
} from "../test-support/provider.ts";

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

test("resends the light client's creation that a reorganization drops", async (context) => {
  const { source, destination, startDeployment } = await createDeploymentFixture(context);
  interceptTransaction(destination.provider, 1, async () => {
    await destination.dropBlocks();
    await destination.client.mine({ blocks: 2 });
  });
  await assertContracts(startDeployment(), source, destination);
  assert.ok(listTransactions(destination.provider).every(({ to, nonce = 0 }) => !to || nonce >= 2));
});

test("resends the source's gateway that is dropped while the destination's is pending", async (context) => {
  const { source, destination, startDeployment } = await createDeploymentFixture(context);
  interceptTransaction(destination.provider, 1, source.dropBlocks);
  await assertContracts(startDeployment(), source, destination);
});

test("waits for finality, and resends the creations that are dropped until then", async (context) => {
  const { source, destination, startDeployment } = await createDeploymentFixture(context);
  const { client, provider } = destination;
  await client.mine({ blocks: 65 });
  const id = await client.snapshot();
  // The chain gets no block from the command, so only this test can finalize one.
  provider.behavior = (exchange) => {
    const { method, params } = exchange.request;
    const isTransfer = method === "eth_estimateGas" && Object(params?.[0]).to;
    return (isTransfer ? FAULTS.indexingError : forwardRequest)(exchange);
  };
  const deployment = startDeployment();
  const hasCreations = async () =>
    (await client.getTransactionCount({ address: privateKeyToAddress(FUNDED_KEY) })) === 2;
  await deployment.waitForOutput(/(retrying)/);
  await client.revert({ id });
  await client.mine({ blocks: 3 });
  await waitUntil("both creations", hasCreations);
  assert.equal(deployment.standardOutput, "");
  await waitUntil("the addresses", async () => {
    await client.mine({ blocks: 8 });
    return deployment.standardOutput !== "";
  });
  await assertContracts(deployment, source, destination);
});

test("resends the creations that are dropped below its empty transfers", async (context) => {
  const { source, destination, startDeployment } = await createDeploymentFixture(context);
  interceptTransaction(destination.provider, 5, async () => {
    await destination.dropBlocks();
    await destination.client.mine({ blocks: 6 });
  });
  await assertContracts(startDeployment(), source, destination);
});

test("outlasts an outage of the server while it waits for finality", async (context) => {
  const { source, destination, startDeployment } = await createDeploymentFixture(context);
  const { client, provider } = destination;
  await client.mine({ blocks: 65 });
  const deployment = startDeployment();
  await deployment.waitForOutput(/(waiting for the finality)/);
  // More than the ten attempts of a creation, each of which has four requests.
  let failureCount = 0;
  provider.behavior = (exchange) =>
    (++failureCount <= 45 ? FAULTS.htmlWithStatus502 : forwardRequest)(exchange);
  await client.mine({ blocks: 65 });
  await assertContracts(deployment, source, destination);
});

test("prints only finalized contracts of chains that mine on demand", async (context) => {
  const { source, destination, startDeployment } = await createDeploymentFixture(context, 32);
  const deployment = startDeployment();
  await deployment.waitForExitCode();
  // Each creation has a block of its own.
  for (const [{ client }, creationHeight] of [
    [source, 1n],
    [destination, 2n],
  ] as const)
    assert.equal((await client.getBlock({ blockTag: "finalized" })).number, creationHeight);
  await assertContracts(deployment, source, destination);
});

test("pays for few empty transfers on a chain that mines on a schedule", async (context) => {
  const { source, destination, startDeployment } = await createDeploymentFixture(context, 32);
  await destination.client.setIntervalMining({ interval: 1 });
  const deployment = startDeployment({ confirmations: 12 });
  await assertContracts(deployment, source, destination);
  const transfers = listTransactions(destination.provider).filter(({ to }) => to);
  assert.ok(transfers.length < 6, `${transfers.length} transfers`);
});

for (const [cause, prepareChain] of [
  [
    "has no finalized tag",
    ({ provider }: { provider: Provider }) => {
      const refuseTag = createErrorReply(-39001, "unknown block");
      provider.behavior = (exchange) =>
        (exchange.request.params?.[0] === "finalized" ? refuseTag : forwardRequest)(exchange);
    },
  ],
  [
    "keeps its finalized tag at the genesis block",
    ({ provider, client }: Anvil & { provider: Provider }) => {
      provider.behavior = (exchange) => {
        const { params } = exchange.request;
        if (params?.[0] === "finalized") Object.assign(params, ["earliest"]);
        return forwardRequest(exchange);
      };
      return client.mine({ blocks: 256 });
    },
  ],
] as const) {
  test(`deploys nothing on a chain that ${cause}, unless it has --confirmations`, async (context) => {
    const { source, destination, startDeployment } = await createDeploymentFixture(context);
    await prepareChain(destination);
    const startHeight = await destination.client.getBlockNumber();
    const refused = startDeployment();
    assert.equal(await refused.waitForExitCode(), 1);
    assert.match(refused.output, /chain 31338 has no finalized block.*--confirmations/);
    for (const { provider } of [source, destination])
      assert.deepEqual(listTransactions(provider), []);
    await assertContracts(startDeployment({ confirmations: 5 }), source, destination);
    assert.equal(await destination.client.getBlockNumber(), startHeight + 2n + 5n);
  });
}

test("fails if another transaction takes the nonce of a dropped creation", async (context) => {
  const { source, destination, startDeployment } = await createDeploymentFixture(context);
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

test("prints no contract after one false finalized block", async (context) => {
  const { source, destination, startDeployment } = await createDeploymentFixture(context);
  const { client, provider } = destination;
  const isTagRead = ({ params }: RpcRequest): boolean =>
    params?.[0] === "finalized" && listTransactions(provider).length >= 2;
  // Seed 4 adds a million to the block's number.
  const falseReply = createFalseReply(0, 4, isTagRead);
  provider.behavior = falseReply;
  await assertContracts(startDeployment(), source, destination);
  assert.ok(falseReply.hasFalsified());
  assert.equal((await client.getBlock({ blockTag: "finalized" })).number, 2n);
});

test("deploys nothing after one false chain id", async (context) => {
  const { source, destination, startDeployment } = await createDeploymentFixture(context);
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
