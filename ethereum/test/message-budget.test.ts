/** A relayer whose state directory is empty or unusable. */
import assert from "node:assert/strict";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { pad, parseEther, toHex } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { createFileScope, createTemporaryDirectory } from "../../clients/test-support/helpers.ts";
import { listIntegers } from "../../clients/test-support/test-chain.ts";
import { Endpoint } from "../src/endpoint.ts";
import { Budget } from "../src/relayer/messages/budget.ts";
import { WINDOW_SIZE } from "../src/relayer/messages/queue.ts";
import { SpendingHistory } from "../src/relayer/messages/spending.ts";
import { createRpcClient } from "../src/rpc.ts";
import {
  createBridgeFixture,
  encodeGasAttribute,
  PAYLOADS,
  PENDING,
} from "../test-support/bridge-fixture.ts";
import {
  createErrorReply,
  FAULTS,
  forwardRequest,
  type Provider,
  type RpcRequest,
  startProvider,
} from "../test-support/provider.ts";
import { type Options, writeTemporaryFile } from "../test-support/service.ts";

const DAY_MS = 86_400_000;
const BALANCE = parseEther("0.01");

const bridge = await createBridgeFixture(createFileScope());
const { client } = bridge.destination;
let accountCount = 0;

/** Funds a new account. Each of its relayers gets an empty state directory. */
async function createFixture(context: TestContext) {
  const key = pad(toHex(0x100 + accountCount++));
  const account = privateKeyToAccount(key);
  const { address } = account;
  const setBalance = async (value: bigint): Promise<void> => {
    await client.setBalance({ address, value });
    await client.mine({ blocks: 1 });
  };
  await setBalance(BALANCE);
  const provider = await startProvider(context, bridge.destination.url);
  const options = { "private-key-file": writeTemporaryFile(context, key), "rpc-url": provider.url };
  const startRelayer = (others: Options = {}) =>
    bridge.startRelayer({ ...options, ...others }, context);
  const deliverMessage = async () => {
    await bridge.sendMessage(PAYLOADS.accept);
    const [proofs, relayer] = [await bridge.finalizeMessages(), startRelayer()];
    await bridge.waitForDelivery(proofs);
    await relayer.stopProcess();
    return relayer;
  };
  const rpc = createRpcClient(new Endpoint(provider.url));
  const history = new SpendingHistory(rpc, bridge.inbox.address, address);
  /** Returns the balance below which a new budget of 20% allows nothing at `timeMs`. */
  const restoreFloor = async (timeMs = Date.now()): Promise<bigint> => {
    const file = join(createTemporaryDirectory(context), "budget.json");
    const budget = new Budget(20, () => file, assert.fail);
    await budget.restoreBalances(() =>
      history.listBalances(() => assert.fail("the search is incomplete")),
    );
    const balance = await client.getBalance({ address });
    return balance - budget.computeAllowance(balance, timeMs);
  };
  return { account, provider, history, setBalance, startRelayer, deliverMessage, restoreFloor };
}

function countBlocks({ params }: RpcRequest): number {
  const { fromBlock, toBlock } = Object(params?.[0]);
  return Number(toBlock) - Number(fromBlock) + 1;
}

test("keeps the budget across a restart that erases the state directory", async (context) => {
  const { account, setBalance, startRelayer } = await createFixture(context);
  for (const _ of listIntegers(0, 30)) await bridge.sendMessage(PAYLOADS.burnGas);
  const proofs = await bridge.finalizeMessages();
  const earlier = startRelayer();
  await earlier.waitForProblem("budget_exhausted");
  await earlier.stopProcess("SIGKILL");
  const nonce = await client.getTransactionCount(account);
  await startRelayer().waitForProblem("budget_exhausted");
  assert.ok(nonce > 0);
  assert.equal(await client.getTransactionCount(account), nonce);
  await setBalance(parseEther("100"));
  await bridge.waitForDelivery(proofs);
});

test("counts only its own fees, for a day, under a limit on the range of logs", async (context) => {
  const { account, provider, deliverMessage, restoreFloor } = await createFixture(context);
  await deliverMessage();
  await client.mine({ blocks: 25 });
  await (await createFixture(context)).deliverMessage();
  await deliverMessage();
  const refuseRange = createErrorReply(-32600, "the block range exceeds 10");
  provider.behavior = (exchange) => {
    const isRefused =
      exchange.request.method === "eth_getLogs" && countBlocks(exchange.request) > 10;
    return (isRefused ? refuseRange : forwardRequest)(exchange);
  };
  assert.equal(await restoreFloor(), (BALANCE * 80n) / 100n);
  provider.behavior = forwardRequest;
  const balance = await client.getBalance(account);
  assert.equal(await restoreFloor(Date.now() + 1.01 * DAY_MS), (balance * 80n) / 100n);
});

test("delivers, and warns, if the endpoint serves no logs", async (context) => {
  const { provider, deliverMessage } = await createFixture(context);
  const refuseMethod = createErrorReply(-32601, "the method does not exist");
  provider.behavior = (exchange) =>
    (exchange.request.method === "eth_getLogs" ? refuseMethod : forwardRequest)(exchange);
  assert.doesNotMatch((await deliverMessage()).output, /may omit/);
  assert.match((await deliverMessage()).output, /may omit fees of the last day.*does not exist/);
});

test("takes no outage of the endpoint for a day without fees", async (context) => {
  const { provider, deliverMessage, restoreFloor } = await createFixture(context);
  await deliverMessage();
  provider.behavior = (exchange) => {
    if (exchange.request.method === "eth_getLogs") provider.behavior = FAULTS.htmlWithStatus502;
    return forwardRequest(exchange);
  };
  await assert.rejects(restoreFloor(), /HTTP request failed/);
});

for (const method of ["eth_getLogs", "eth_getTransactionReceipt"]) {
  test(`counts its fees after a rate limit on ${method}`, async (context) => {
    const { provider, deliverMessage, restoreFloor } = await createFixture(context);
    await deliverMessage();
    const refuseRequest = createErrorReply(-32005, "rate limit exceeded");
    // This exceeds the retries of one search.
    let remainingRefusalCount = 25;
    provider.behavior = (exchange) => {
      const isRefused = exchange.request.method === method && remainingRefusalCount-- > 0;
      return (isRefused ? refuseRequest : forwardRequest)(exchange);
    };
    assert.equal(await restoreFloor(), (BALANCE * 80n) / 100n);
  });
}

/** Allows `count` requests for receipts. The next one fails, and every request after it. */
function setReceiptQuota(provider: Provider, count: number): void {
  const refuseRequest = createErrorReply(-32005, "rate limit exceeded");
  let remainingCount = count;
  provider.behavior = (exchange) => {
    if (exchange.request.method === "eth_getTransactionReceipt") remainingCount--;
    return (remainingCount < 0 ? refuseRequest : forwardRequest)(exchange);
  };
}

test("completes a search whose receipts exceed the endpoint's quota", async (context) => {
  const { provider, deliverMessage, restoreFloor } = await createFixture(context);
  await deliverMessage();
  await deliverMessage();
  // The gateway also has the transactions of earlier tests, which any search reads.
  const logs = await client.getLogs({ address: bridge.inbox.address, fromBlock: 0n });
  const transactionCount = new Set(logs.map((log) => log.transactionHash)).size;
  setReceiptQuota(provider, 2 * (transactionCount - 1));
  await assert.rejects(restoreFloor(), /rate limit/);
  setReceiptQuota(provider, 2);
  assert.equal(await restoreFloor(), (BALANCE * 80n) / 100n);
});

test("completes a search whose ranges of logs exceed the endpoint's quota", {
  todo: "expected to fail: each search reads the logs from the head again",
}, async (context) => {
  const { provider, deliverMessage, restoreFloor } = await createFixture(context);
  await deliverMessage();
  await client.mine({ blocks: 80 });
  const rangeCount = Math.ceil((Number((await client.getBlock()).number) + 1) / 10);
  const refuseRange = createErrorReply(-32600, "the block range exceeds 10");
  const renewQuota = (): void => {
    let remainingCount = Math.ceil(rangeCount / 2) + 2;
    provider.behavior = (exchange) => {
      if (exchange.request.method === "eth_getLogs") {
        if (countBlocks(exchange.request) > 10) return refuseRange(exchange);
        remainingCount--;
      }
      return (remainingCount < 0 ? FAULTS.rateLimit : forwardRequest)(exchange);
    };
  };
  renewQuota();
  await restoreFloor().catch(() => undefined);
  renewQuota();
  assert.equal(await restoreFloor(), (BALANCE * 80n) / 100n);
});

test("counts the time of interrupted searches toward the timeout, and not that of an outage", async (context) => {
  const { provider, history, deliverMessage } = await createFixture(context);
  await deliverMessage();
  const getTime = performance.now.bind(performance);
  let offsetMs = 0;
  context.mock.method(performance, "now", () => getTime() + offsetMs);
  const interruptSearch = async (durationMs: number): Promise<void> => {
    provider.behavior = (exchange) => {
      if (exchange.request.method !== "eth_getLogs") return forwardRequest(exchange);
      offsetMs += durationMs;
      provider.behavior = FAULTS.htmlWithStatus502;
      return provider.behavior(exchange);
    };
    await assert.rejects(history.listBalances(assert.ifError), /HTTP request failed/);
    provider.behavior = forwardRequest;
  };
  await interruptSearch(61_000);
  offsetMs += DAY_MS;
  assert.equal((await history.listBalances(assert.ifError)).length, 1);
  await interruptSearch(61_000);
  const errors: unknown[] = [];
  await history.listBalances((error) => errors.push(error));
  assert.match(String(errors), /after 120000 ms/);
});

test("counts the fees since an old copy of its file", {
  todo: "expected to fail: a file with any value is taken for a current one",
}, async (context) => {
  const file = join(createTemporaryDirectory(context), "budget.json");
  const [timeMs, createBudget] = [Date.now(), () => new Budget(20, () => file, assert.fail)];
  createBudget().computeAllowance(100n, timeMs - 2 * DAY_MS);
  const budget = createBudget();
  await budget.restoreBalances(async () => [{ balance: 100n, timeMs }]);
  assert.equal(budget.computeAllowance(85n, timeMs), 5n);
});

test("counts a reverted transaction after a restart that erases the state directory", {
  todo: "expected to fail: it has no log, and no method lists an account's transactions",
}, async (context) => {
  const { account, restoreFloor } = await createFixture(context);
  const call = { account, to: bridge.inbox.address, data: "0xffffffff", gas: 100_000n } as const;
  await bridge.destination.waitForReceipt(client.sendTransaction(call));
  assert.equal(await restoreFloor(), (BALANCE * 80n) / 100n);
});

test("delivers past a full window of messages above its budget if the state directory is unusable", async (context) => {
  const { setBalance, startRelayer } = await createFixture(context);
  for (const _ of listIntegers(0, WINDOW_SIZE + 2))
    await bridge.sendMessage(PAYLOADS.accept, [encodeGasAttribute(5_000_000n)]);
  const expensive = await bridge.finalizeMessages();
  await bridge.sendMessage(PAYLOADS.accept);
  const cheap = await bridge.finalizeMessages();
  const { baseFeePerGas } = await client.getBlock();
  const gasPrice = 2n * (baseFeePerGas ?? 0n) + (await client.estimateMaxPriorityFeePerGas());
  // A tenth of this balance per day pays for 40,000 gas per second.
  await setBalance(gasPrice * 40_000n * 864_000n);
  startRelayer({
    "max-message-gas": 6_000_000,
    "state-directory": join(writeTemporaryFile(context, ""), "state"),
  });
  await bridge.waitForDelivery(cheap);
  assert.equal(await bridge.getStatus(expensive[0]), PENDING);
  await setBalance(parseEther("1000000"));
  await bridge.waitForDelivery(expensive);
});
