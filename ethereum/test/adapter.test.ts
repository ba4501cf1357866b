import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { type TestContext, test } from "node:test";
import { createTemporaryDirectory, waitUntil } from "../../clients/test-support/helpers.ts";
import { sendError, sendJson, startServer } from "../../clients/test-support/mock-server.ts";
import { listIntegers } from "../../clients/test-support/test-chain.ts";
import { MAX_PENDING_POLL_COUNT } from "../src/adapter/head-follower.ts";
import type { Block } from "../src/adapter/validator-client.ts";
import { startAnvil } from "../test-support/anvil.ts";
import { forwardRequest, type Provider, startProvider } from "../test-support/provider.ts";
import {
  MAIN_FILE,
  type Options,
  ServiceProcess,
  writeTemporaryFile,
} from "../test-support/service.ts";
import { startWebSocketGateway } from "../test-support/websocket-gateway.ts";

/** The validator of an adapter with `options` has no final height, and loses each block unless `keepsBlocks`. */
async function createFixture(context: TestContext, keepsBlocks = false) {
  const validator = { state: "active", blocks: [] as Block[] };
  const url = await startServer(context, async ({ pathname }, response) => {
    if (response.req.method === "POST") validator.blocks.push((await json(response.req)) as Block);
    if (pathname.includes("certificates")) return sendError(response, 404, "not_final");
    const blocks = keepsBlocks ? validator.blocks : [];
    sendJson(response, { state: validator.state, first_height: 1, final_height: null, blocks });
  });
  const anvil = await startAnvil(context);
  await anvil.client.mine({ blocks: 1 });
  const options: Options = {
    confirmations: 0,
    "rpc-url": anvil.url,
    "client-url": url,
    "chain-url": url,
    "chain-token-file": writeTemporaryFile(context, "0123456789abcdef"),
  };
  const submitNextBlock = async (): Promise<void> => {
    await anvil.client.mine({ blocks: 1 });
    const { hash } = await anvil.client.getBlock();
    await waitUntil("a submission", () =>
      validator.blocks.some(({ block_hash }) => `0x${block_hash}` === hash),
    );
  };
  return { anvil, options, validator, submitNextBlock };
}

function countRequests({ requests }: Provider, expectedMethod: string): number {
  return requests.filter(({ method }) => method === expectedMethod).length;
}

test("submits blocks to a validator that is recovering, and is not ready until that ends", async (context) => {
  const { options, validator } = await createFixture(context);
  validator.state = "recovering";
  const adapter = new ServiceProcess(context, "adapter", options);
  await waitUntil("two submissions", () => validator.blocks.length >= 2);
  assert.equal((await adapter.sendRequest("/readyz")).status, 503);
  assert.match(await adapter.waitForProblem("validator_unavailable"), /recovering/);
  validator.state = "active";
  await adapter.waitUntilReady();
});

test("submits blocks while its log's disk is full", async (context) => {
  const { options, validator } = await createFixture(context);
  const executable = ["sh", "-c", 'exec "$@" 2>/dev/full', "sh", process.execPath, MAIN_FILE];
  new ServiceProcess(context, "adapter", options, { executable });
  await waitUntil("five submissions", () => validator.blocks.length >= 5);
});

for (const signal of ["SIGTERM", "SIGINT"] as const) {
  test(`handles ${signal}, as a container's first process must, while its log is a full pipe`, async (context) => {
    const { options, validator } = await createFixture(context);
    const pipe = join(createTemporaryDirectory(context), "pipe");
    execFileSync("mkfifo", [pipe]);
    const script = 'exec 2<>"$0" && head -c 65536 /dev/zero >&2 && exec "$@"';
    const executable = ["sh", "-c", script, pipe, process.execPath, MAIN_FILE];
    const adapter = new ServiceProcess(context, "adapter", options, { executable });
    await waitUntil("two submissions", () => validator.blocks.length >= 2);
    assert.equal(await adapter.stopProcess(signal), 0);
  });
}

test("takes heads from newHeads without polling, and subscribes again after a disconnection", async (context) => {
  const { anvil, options, submitNextBlock } = await createFixture(context, true);
  const provider = await startProvider(context, anvil.url);
  const gateway = await startWebSocketGateway(context, anvil.url);
  const adapter = new ServiceProcess(context, "adapter", {
    ...options,
    "rpc-url": provider.url,
    "rpc-websocket-url": gateway.url,
  });
  for (const count of [1, 2]) {
    await adapter.waitForOutput(new RegExp(`((?:[^]*subscribed to newHeads){${count}})`));
    await submitNextBlock();
    await submitNextBlock();
    provider.requests.length = 0;
    const startMs = performance.now();
    for (const _ of listIntegers(0, 10)) await submitNextBlock();
    // Only a second without a notification causes a poll.
    const maxPollCount = Math.floor((performance.now() - startMs) / 1000);
    assert.ok(countRequests(provider, "eth_blockNumber") <= maxPollCount);
    assert.equal(countRequests(provider, "eth_getBlockByHash"), 0);
    gateway.closeConnections();
    await submitNextBlock();
  }
  assert.doesNotMatch(adapter.output, /hunter/);
});

test("reads each notified head without waiting for earlier reads, up to a limit", async (context) => {
  const { anvil, options, validator } = await createFixture(context, true);
  const provider = await startProvider(context, anvil.url);
  const gateway = await startWebSocketGateway(context, anvil.url);
  const adapter = new ServiceProcess(context, "adapter", {
    ...options,
    "rpc-url": provider.url,
    "rpc-timeout-ms": 600_000,
    "rpc-websocket-url": gateway.url,
  });
  await adapter.waitForOutput(/(subscribed to newHeads)/);
  await waitUntil("a submission", () => validator.blocks.length > 0);
  let [pendingCount, isStalled] = [0, true];
  provider.behavior = async (exchange) => {
    pendingCount++;
    await waitUntil("the end of the stall", () => !isStalled);
    return forwardRequest(exchange);
  };
  await anvil.client.mine({ blocks: 3 * MAX_PENDING_POLL_COUNT });
  await waitUntil("overlapping reads", () => pendingCount >= MAX_PENDING_POLL_COUNT);
  // A reconciliation reads the head too.
  assert.ok(pendingCount <= MAX_PENDING_POLL_COUNT + 1);
  isStalled = false;
  const height = Number(await anvil.client.getBlockNumber());
  await waitUntil("the last block", () =>
    validator.blocks.some((block) => block.height === height),
  );
});

test("submits no hash that only a notification has", async (context) => {
  const { anvil, options, validator, submitNextBlock } = await createFixture(context, true);
  const gateway = await startWebSocketGateway(context, anvil.url);
  gateway.convertMessage = (text) => text.replace(/"hash":"0x.{8}/, '"hash":"0xffffffff');
  const adapter = new ServiceProcess(context, "adapter", {
    ...options,
    "rpc-websocket-url": gateway.url,
  });
  await adapter.waitForOutput(/(subscribed to newHeads)/);
  for (const _ of listIntegers(0, 3)) await submitNextBlock();
  for (const { height, block_hash } of validator.blocks) {
    const { hash } = await anvil.client.getBlock({ blockNumber: BigInt(height) });
    assert.equal(`0x${block_hash}`, hash);
  }
});

test("replaces a silent subscription although a tag confirms the blocks", async (context) => {
  const { anvil, options } = await createFixture(context, true);
  const gateway = await startWebSocketGateway(context, anvil.url);
  const adapter = new ServiceProcess(context, "adapter", {
    ...options,
    confirmations: "safe",
    "rpc-websocket-url": gateway.url,
  });
  await adapter.waitForOutput(/(subscribed to newHeads)/);
  gateway.isSilent = true;
  await anvil.client.setIntervalMining({ interval: 1 });
  await adapter.waitForOutput(/(it has trailed the chain node)/);
});

test("polls while its subscription is silent, without reading an unchanged block at each poll", async (context) => {
  const { anvil, options, submitNextBlock } = await createFixture(context, true);
  const provider = await startProvider(context, anvil.url);
  const gateway = await startWebSocketGateway(context, anvil.url);
  const adapter = new ServiceProcess(context, "adapter", {
    ...options,
    "rpc-url": provider.url,
    "rpc-websocket-url": gateway.url,
  });
  await adapter.waitForOutput(/(subscribed to newHeads)/);
  await submitNextBlock();
  gateway.isSilent = true;
  await submitNextBlock();
  provider.requests.length = 0;
  await waitUntil("a poll", () => countRequests(provider, "eth_blockNumber") > 0);
  assert.doesNotMatch(adapter.output, /for lack of newHeads/);
  await waitUntil("polls", () => countRequests(provider, "eth_blockNumber") >= 15);
  assert.ok(countRequests(provider, "eth_getBlockByNumber") < 15);
});
