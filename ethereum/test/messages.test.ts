import assert from "node:assert/strict";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import type { LogProof } from "pelagic-provider";
import { type Address, pad, parseEther, toHex } from "viem";
import { privateKeyToAddress } from "viem/accounts";
import {
  createFileScope,
  createTemporaryDirectory,
  waitUntil,
} from "../../clients/test-support/helpers.ts";
import { listIntegers, TestChain } from "../../clients/test-support/test-chain.ts";
import { Budget } from "../src/relayer/messages/budget.ts";
import { FUNDED_KEY } from "../test-support/anvil.ts";
import {
  createBridgeFixture,
  DELIVERED,
  encodeGasAttribute,
  FAILED,
  PAYLOADS,
  PENDING,
} from "../test-support/bridge-fixture.ts";
import { listTransactions } from "../test-support/provider.ts";
import { type Options, type ServiceProcess, writeTemporaryFile } from "../test-support/service.ts";

const RELAYER = { address: privateKeyToAddress(FUNDED_KEY) };
const RIVAL_KEY = pad("0x07");

const bridge = await createBridgeFixture(createFileScope());
const { source, destinationProxy, sendMessage, finalizeMessages, getStatus, waitForDelivery } =
  bridge;
const { client } = bridge.destination;
let recipientCount = 0;

function startRelayer(context: TestContext, options: Options = {}): ServiceProcess {
  destinationProxy.requests.length = 0;
  return bridge.startRelayer(options, context);
}

/** Each transfer has a new recipient, which costs the most gas. */
async function transferTokens(count: number): Promise<void> {
  for (const _ of listIntegers(0, count))
    await bridge.transferToken(pad(toHex(0x10000 + recipientCount++), { size: 20 }));
}

async function assertSupply(): Promise<void> {
  const supply = await client.readContract({ ...bridge.token, functionName: "totalSupply" });
  assert.equal(supply, BigInt(recipientCount));
}

function waitForMetric(relayer: ServiceProcess, line: string): Promise<boolean> {
  return waitUntil(line, async () => (await relayer.getMetrics()).includes(`_${line}\n`));
}

test("delivers one message for 300,000 gas, and ten for 150,000 each, once they are final", async (context) => {
  const relayer = startRelayer(context, { "stall-timeout-ms": 500 });
  for (const [blockCount, messageCount, maxGas] of [
    [1, 1, 300_000n],
    [1, 10, 1_500_000n],
    [10, 1, 1_500_000n],
  ] as const) {
    const deliveryCount = (await bridge.listDeliveries()).length;
    for (const _ of listIntegers(0, blockCount)) {
      await transferTokens(messageCount);
      await source.mineBlocks(2);
    }
    await waitForMetric(relayer, `pending_messages ${blockCount * messageCount}`);
    await relayer.waitForProblem("no_certificates");
    assert.equal((await bridge.listDeliveries()).length, deliveryCount);
    await source.finalizeBlocks(0);
    await waitForMetric(relayer, "pending_messages 0");
    await relayer.waitUntilReady();
    const [receipt, ...others] = (await bridge.listDeliveries()).slice(deliveryCount);
    assert.ok(receipt && others.length === 0 && receipt.gasUsed <= maxGas, `${receipt?.gasUsed}`);
    await assertSupply();
  }
});

test("pays once across a kill with a pending batch, and delivers again after a reorganization", async (context) => {
  await transferTokens(3);
  const proofs = await finalizeMessages();
  const [id, nonce] = [await client.snapshot(), await client.getTransactionCount(RELAYER)];
  await client.setAutomine(false);
  const earlier = startRelayer(context);
  await waitUntil("a batch", async () => Number((await client.getTxpoolStatus()).pending) === 1);
  await earlier.stopProcess("SIGKILL");
  const relayer = startRelayer(context);
  await waitUntil("the batch again", () => listTransactions(destinationProxy).length === 1);
  await client.mine({ blocks: 1 });
  await client.setAutomine(true);
  await waitForDelivery(proofs);
  await relayer.waitUntilReady();
  assert.equal(await client.getTransactionCount(RELAYER), nonce + 1);
  await client.revert({ id });
  await client.mine({ blocks: 2 });
  await waitForDelivery(proofs);
  await assertSupply();
});

test("delivers what replaces a message that the source chain has dropped", async (context) => {
  const relayer = startRelayer(context);
  const id = await source.anvil.client.snapshot();
  const account = (await source.anvil.client.getAddresses())[5];
  const args = [bridge.recipient, PAYLOADS.revert, []] as const;
  await source.anvil.client.writeContract({
    ...bridge.outbox,
    functionName: "sendMessage",
    args,
    account,
  });
  await source.mineBlocks();
  await waitForMetric(relayer, "pending_messages 1");
  await source.anvil.client.revert({ id });
  await source.mineBlocks(2);
  await sendMessage(PAYLOADS.accept);
  const proofs = await finalizeMessages();
  await waitForDelivery(proofs);
  assert.equal(await bridge.countReceipts(proofs[0]), 1n);
});

test("delivers a backlog once beside a rival, and no transaction reverts", async (context) => {
  await transferTokens(60);
  const proofs = await finalizeMessages();
  await client.setBalance({ address: privateKeyToAddress(RIVAL_KEY), value: parseEther("100") });
  await client.setAutomine(false);
  const relayers = [FUNDED_KEY, RIVAL_KEY].map((key) =>
    startRelayer(context, { "private-key-file": writeTemporaryFile(context, key) }),
  );
  await waitUntil(
    "two batches",
    async () => Number((await client.getTxpoolStatus()).pending) === 2,
  );
  await client.mine({ blocks: 1 });
  await client.setAutomine(true);
  await waitForDelivery(proofs);
  await assertSupply();
  for (const relayer of relayers) assert.doesNotMatch(relayer.output, /reverted|internal_error/);
});

test("delivers in one transaction beside recipients that use all gas only after the estimate", async (context) => {
  for (const _ of listIntegers(0, 4)) await sendMessage(PAYLOADS.burnGasAfterEstimate);
  await sendMessage(PAYLOADS.accept);
  const proofs = await finalizeMessages();
  const relayer = startRelayer(context);
  assert.match(await relayer.waitForOutput(/(delivered messages|reverted)/), /delivered/);
  assert.deepEqual(await Promise.all(proofs.map(getStatus)), [
    FAILED,
    FAILED,
    FAILED,
    FAILED,
    DELIVERED,
  ]);
  assert.equal(listTransactions(destinationProxy).length, 1);
});

test("stops at its daily budget under a flood, also after a restart, and continues once it is funded", async (context) => {
  for (const _ of listIntegers(0, 30)) await sendMessage(PAYLOADS.burnGas);
  const proofs = await finalizeMessages();
  const balance = parseEther("0.01");
  // The fees of earlier tests would count toward the budget of `RELAYER`.
  const key = pad("0x08");
  const account = { address: privateKeyToAddress(key) };
  await client.setBalance({ ...account, value: balance });
  await client.mine({ blocks: 1 });
  const options = {
    "private-key-file": writeTemporaryFile(context, key),
    "state-directory": createTemporaryDirectory(context),
  };
  const earlier = startRelayer(context, options);
  await earlier.waitForProblem("budget_exhausted");
  await earlier.stopProcess("SIGKILL");
  await startRelayer(context, options).waitForProblem("budget_exhausted");
  assert.deepEqual(listTransactions(destinationProxy), []);
  // The budget is from the file, and not from a search for fees.
  assert.ok(
    destinationProxy.requests.every(({ method }) => method !== "eth_getTransactionReceipt"),
  );
  // The last transaction can exceed the budget by one message.
  assert.ok((await client.getBalance(account)) > (balance * 70n) / 100n);
  assert.equal(await getStatus(proofs.at(-1) as LogProof), PENDING);
  await client.setBalance({ ...account, value: parseEther("100") });
  await client.mine({ blocks: 1 });
  await waitForDelivery(proofs);
});

test("renews the budget a day after the balance was highest", (context) => {
  const [file, hourMs] = [join(createTemporaryDirectory(context), "budget.json"), 3_600_000];
  const samples = [
    [100n, 0],
    [85n, 1],
    [80n, 23],
    [80n, 24.5],
    [80n, 26],
  ] as const;
  const allowances = samples.map(([balance, hours]) =>
    new Budget(20, () => file, assert.fail).computeAllowance(balance, hours * hourMs),
  );
  assert.deepEqual(allowances, [20n, 5n, 0n, 12n, 16n]);
});

test("replaces a corrupt budget file, and warns", (context) => {
  const [file, warnings] = [writeTemporaryFile(context, "{"), [] as string[]];
  const budget = new Budget(
    20,
    () => file,
    (message) => warnings.push(message),
  );
  assert.equal(budget.computeAllowance(100n, 0), 20n);
  assert.match(String(warnings), /--state-directory: invalid content/);
  assert.equal(new Budget(20, () => file, assert.fail).computeAllowance(85n, 0), 5n);
});

test("spends at most its budget in any day of restarts if the state directory is unusable", (context) => {
  const [file, hourMs] = [join(writeTemporaryFile(context, ""), "budget.json"), 3_600_000];
  for (const restartHours of [1, 7, 30, 1000]) {
    let budget = new Budget(20, () => file, String);
    const balances = [1_000_000_000n];
    for (let hour = 0; hour < 96; hour++) {
      if (hour % restartHours === 0) budget = new Budget(20, () => file, String);
      const balance = balances[hour] as bigint;
      const allowance = budget.computeAllowance(balance, hour * hourMs);
      // A flood starts just before the restart at hour 30, and takes all that is allowed.
      const remainder = hour >= 29 && allowance > 0n ? balance - allowance : balance;
      assert.ok(remainder * 100n >= (balances[Math.max(hour - 23, 0)] as bigint) * 80n);
      balances.push(remainder);
    }
    if (restartHours > 1) assert.ok((balances[96] as bigint) < 850_000_000n);
  }
});

test("grows its budget while it is idle if the state directory is unusable", (context) => {
  const [file, hourMs] = [join(writeTemporaryFile(context, ""), "budget.json"), 3_600_000];
  const allowances = [0, 12, 24, 240].map((hour) =>
    new Budget(20, () => file, String, 0).computeAllowance(100n, hour * hourMs),
  );
  assert.deepEqual(allowances, [0n, 5n, 10n, 10n]);
});

test("delivers past a message that its budget does not cover if the state directory is unusable", async (context) => {
  await sendMessage(PAYLOADS.accept, [encodeGasAttribute(5_000_000n)]);
  await sendMessage(PAYLOADS.accept);
  const [expensive, cheap] = await finalizeMessages();
  const { baseFeePerGas } = await client.getBlock();
  const gasPrice = 2n * (baseFeePerGas ?? 0n) + (await client.estimateMaxPriorityFeePerGas());
  // A tenth of this balance per day pays for 100,000 gas per second.
  await client.setBalance({ ...RELAYER, value: gasPrice * 100_000n * 864_000n });
  await client.mine({ blocks: 1 });
  const options = { "max-message-gas": 6_000_000 };
  const unusableDirectory = join(writeTemporaryFile(context, ""), "state");
  const relayer = startRelayer(context, { ...options, "state-directory": unusableDirectory });
  await waitForDelivery([cheap as LogProof]);
  assert.equal(await getStatus(expensive), PENDING);
  await relayer.stopProcess("SIGKILL");
  startRelayer(context, options);
  await waitForDelivery([expensive]);
});

test("sends nothing at a restart that its budget does not cover if the state directory is unusable", async (context) => {
  await sendMessage(PAYLOADS.accept);
  const proofs = await finalizeMessages();
  await client.setBalance({ ...RELAYER, value: parseEther("0.01") });
  await client.mine({ blocks: 1 });
  const options = { "state-directory": join(writeTemporaryFile(context, ""), "state") };
  const earlier = startRelayer(context, options);
  assert.match(await earlier.waitForProblem("budget_exhausted"), /writable --state-directory/);
  // The budget has grown above 0 by the third attempt.
  const countReads = () =>
    destinationProxy.requests.filter(({ method }) => method === "eth_maxPriorityFeePerGas").length;
  await waitUntil("three attempts", () => countReads() >= 3);
  await earlier.stopProcess("SIGKILL");
  assert.deepEqual(listTransactions(destinationProxy), []);
  await client.setBalance({ ...RELAYER, value: parseEther("10000") });
  await client.mine({ blocks: 1 });
  startRelayer(context, options);
  await waitForDelivery(proofs);
});

test("delivers within its budget if the state directory is unusable", async (context) => {
  for (const _ of listIntegers(0, 30)) await sendMessage(PAYLOADS.burnGas);
  const proofs = await finalizeMessages();
  await client.setBalance({ ...RELAYER, value: parseEther("0.01") });
  await client.mine({ blocks: 1 });
  const relayer = startRelayer(context, {
    "state-directory": join(writeTemporaryFile(context, ""), "state"),
  });
  await relayer.waitForProblem("budget_exhausted");
  await relayer.waitForOutput(/(--state-directory: ENOTDIR)/);
  assert.equal(await getStatus(proofs.at(-1) as LogProof), PENDING);
  await client.setBalance({ ...RELAYER, value: parseEther("100") });
  await client.mine({ blocks: 1 });
  await waitForDelivery(proofs);
});

test("delivers past a block that the source server lacks or falsifies", async (context) => {
  await sendMessage(PAYLOADS.accept);
  const [hidden] = await finalizeMessages();
  await sendMessage(PAYLOADS.accept);
  const later = await finalizeMessages();
  let isLying = true;
  const url = await source.startRpcServer((call) =>
    isLying && call.method === "eth_getBlockReceipts" && call.params[0] === hidden.log.blockHash
      ? { result: [] }
      : source.forwardCall(call),
  );
  const relayer = startRelayer(context, { "source-rpc-url": url });
  await waitForDelivery(later);
  assert.match(await relayer.waitForProblem("rpc_failed"), /source chain: the receiptsRoot/);
  isLying = false;
  await waitForDelivery([hidden]);
  await relayer.waitUntilReady();
});

test("skips other senders, and messages with too much gas or too large a receipt", async (context) => {
  const { sourceEndpoint, outbox, recipient } = bridge;
  await sendMessage(PAYLOADS.burnGas, [encodeGasAttribute(5_000_000n)]);
  for (const size of [40_000, 120_000])
    await bridge.callSource(
      sourceEndpoint,
      "sendMessages",
      [outbox.address, recipient, 1, size],
      3_000_000n,
    );
  await bridge.transferToken(RELAYER.address);
  // This receipt is larger than the first, but its messages share the cost.
  await bridge.callSource(
    sourceEndpoint,
    "sendMessages",
    [outbox.address, recipient, 100, 0],
    9_000_000n,
  );
  const proofs = await finalizeMessages();
  const sender = [sourceEndpoint.address, source.anvil.client.account.address];
  const relayer = startRelayer(context, { sender });
  await waitForDelivery(proofs.slice(4));
  await waitForMetric(relayer, "skipped_messages 4");
  for (const proof of proofs.slice(0, 4)) assert.equal(await getStatus(proof), PENDING);
  assert.match(
    relayer.output,
    /can take \d+ gas.*can take \d+ gas.*its proof has.*is no --sender/s,
  );
});

test("reports a gateway that only sends, the wrong source chain and another anchor", async (context) => {
  const reversed = { "rpc-url": source.anvil.url, gateway: bridge.outbox.address };
  assert.match(
    await startRelayer(context, reversed).waitForProblem("gateway_mismatch"),
    /only sends/,
  );
  const relayer = startRelayer(context, { "source-rpc-url": bridge.destination.url });
  assert.match(await relayer.waitForProblem("gateway_mismatch"), /receives from chain 31337/);

  await source.anvil.client.setAutomine(true);
  const anchor = writeTemporaryFile(context, JSON.stringify(new TestChain(2).anchor));
  const addresses = await bridge.deployGateways({ anchor, "destination-anchor": anchor });
  const outbox = { ...bridge.outbox, address: addresses.source_gateway as Address };
  const inbox = { ...bridge.inbox, address: addresses.destination_gateway as Address };
  assert.ok(await client.readContract({ ...inbox, functionName: "CAN_SEND" }));
  const lightClient = await source.anvil.client.readContract({
    ...outbox,
    functionName: "LIGHT_CLIENT",
  });
  assert.equal(lightClient.toLowerCase(), addresses.source_light_client);
  await source.anvil.waitForReceipt(
    bridge.callSource(outbox, "sendMessage", [bridge.recipient, "0x00", []]),
  );
  await source.finalizeBlocks();
  const other = startRelayer(context, { gateway: inbox.address });
  assert.match(await other.waitForProblem("anchor_mismatch"), /InvalidSignature/);
});
