/** No message blocks another, and none costs more than its limit. */
import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import type { LogProof } from "pelagic-provider";
import {
  encodeFunctionData,
  type Hex,
  pad,
  parseTransaction,
  type TransactionSerializable,
} from "viem";
import { createFileScope, waitUntil } from "../../clients/test-support/helpers.ts";
import { sendJson } from "../../clients/test-support/mock-server.ts";
import { listIntegers } from "../../clients/test-support/test-chain.ts";
import { formatAddress } from "../../examples/token-bridge/token.ts";
import {
  createBridgeFixture,
  DELIVERED,
  encodeGasAttribute,
  FAILED,
  PAYLOADS,
  PENDING,
} from "../test-support/bridge-fixture.ts";
import {
  type Behavior,
  createErrorReply,
  forwardRequest,
  listTransactions,
} from "../test-support/provider.ts";
import type { Options, ServiceProcess } from "../test-support/service.ts";

const bridge = await createBridgeFixture(createFileScope());
const { source, destinationProxy, sendMessage, finalizeMessages, getStatus, waitForDelivery } =
  bridge;
const { client, waitForReceipt } = bridge.destination;

function startRelayer(
  context: TestContext,
  options: Options = {},
  behavior = forwardRequest,
): ServiceProcess {
  destinationProxy.requests.length = 0;
  destinationProxy.behavior = behavior;
  return bridge.startRelayer(options, context);
}

/** Applies `behavior` to the transactions that `isSelected`, and forwards everything else. */
function selectTransactions(
  isSelected: (transaction: TransactionSerializable) => boolean,
  behavior: Behavior,
): Behavior {
  return (exchange) => {
    const { method, params } = exchange.request;
    const isMatch =
      method === "eth_sendRawTransaction" && isSelected(parseTransaction(params?.[0] as Hex));
    return (isMatch ? behavior : forwardRequest)(exchange);
  };
}

test("delivers in one transaction beside large payloads whose recipient fails after the estimate", async (context) => {
  for (const _ of listIntegers(0, 5))
    await sendMessage(pad(PAYLOADS.burnGasAfterEstimate, { dir: "right", size: 16_384 }));
  await sendMessage(PAYLOADS.accept);
  const proofs = await finalizeMessages();
  assert.match(
    await startRelayer(context).waitForOutput(/(delivered messages|reverted)/),
    /delivered/,
  );
  assert.deepEqual(await Promise.all(proofs.map(getStatus)), [...Array(5).fill(FAILED), DELIVERED]);
});

for (const [outcome, behavior] of [
  ["refuses", createErrorReply(-32000, "refused")],
  ["drops", ({ response }) => sendJson(response, { result: pad("0x01") })],
] as [string, Behavior][]) {
  test(`delivers past a message whose transactions the endpoint ${outcome}`, async (context) => {
    const marker = "00feedfacefeedface";
    await sendMessage(`0x${marker}`);
    for (const _ of listIntegers(0, 3)) await sendMessage(PAYLOADS.accept);
    const [blocked, ...others] = await finalizeMessages();
    const isBlocked = ({ data }: TransactionSerializable) => Boolean(data?.includes(marker));
    const relayer = startRelayer(
      context,
      { "inclusion-timeout-ms": 200 },
      selectTransactions(isBlocked, behavior),
    );
    await waitForDelivery(others);
    await relayer.waitForProblem("transaction_failed");
    assert.equal(await getStatus(blocked), PENDING);
    destinationProxy.behavior = forwardRequest;
    await waitForDelivery([blocked]);
    await relayer.waitUntilReady();
  });
}

test("splits a batch that reverts", async (context) => {
  const args = [bridge.outbox.address, bridge.recipient, 1, 16_000];
  await bridge.callSource(bridge.sourceEndpoint, "sendMessages", args, 3_000_000n);
  await sendMessage(PAYLOADS.burnGas);
  const [large, ...others] = await finalizeMessages();
  const relayer = startRelayer(context, {}, (exchange) => {
    // The gas limit then covers the calldata of the large receipt, but not its delivery.
    const isLarge = JSON.stringify(exchange.request).includes("0".repeat(32_000));
    return exchange.request.method === "eth_estimateGas" && isLarge
      ? sendJson(exchange.response, { result: "0x0" })
      : forwardRequest(exchange);
  });
  await waitForDelivery(others);
  assert.match(relayer.output, /reverted/);
  assert.equal(await getStatus(large), PENDING);
  destinationProxy.behavior = forwardRequest;
  await waitForDelivery([large]);
});

test("leaves room for other transactions in a small block", async (context) => {
  const { gasLimit } = await client.getBlock();
  await client.setBlockGasLimit({ gasLimit: 8_000_000n });
  await client.mine({ blocks: 1 });
  context.after(() => client.setBlockGasLimit({ gasLimit }).then(() => client.mine({ blocks: 1 })));
  for (const _ of listIntegers(0, 4))
    await sendMessage(PAYLOADS.burnGas, [encodeGasAttribute(1_000_000n)]);
  const proofs = await finalizeMessages();
  startRelayer(context);
  await waitForDelivery(proofs);
  assert.deepEqual(
    listTransactions(destinationProxy).map(({ gas }) => gas),
    [7_000_000n],
  );
});

test("retries a failed message once its recipient accepts, also after a restart", async (context) => {
  await sendMessage(PAYLOADS.revert);
  const [proof] = await finalizeMessages();
  const earlier = startRelayer(context);
  await earlier.waitForOutput(/(cannot retry a failed message)/);
  // The failure is then older than the newest page of statuses.
  const args = [bridge.outbox.address, bridge.recipient, 70, 0];
  for (const _ of listIntegers(0, 2))
    await bridge.callSource(bridge.sourceEndpoint, "sendMessages", args, 9_000_000n);
  await waitForDelivery([proof, ...(await finalizeMessages())]);
  await earlier.stopProcess();
  assert.equal(await getStatus(proof), FAILED);
  await waitForReceipt(
    client.writeContract({ ...bridge.endpoint, functionName: "repairRecipient" }),
  );
  startRelayer(context);
  await waitUntil("the retry", async () => (await getStatus(proof)) === DELIVERED);
  assert.equal(await bridge.countReceipts(proof), 1n);
});

test("shares a receipt's cost with no repetition, and with no skipped message", async (context) => {
  const { abi, address } = bridge.outbox;
  const encodeSend = (attributes: Hex[]) =>
    encodeFunctionData({
      abi,
      functionName: "sendMessage",
      args: [bridge.recipient, PAYLOADS.accept, attributes],
    });
  const sendCalls = (calls: Hex[], paddingSize: number) =>
    bridge.callSource(
      bridge.sourceEndpoint,
      "callWithPadding",
      [address, calls, paddingSize],
      9_000_000n,
    );
  await sendCalls(Array(4).fill(encodeSend([])), 0);
  const earlier = await finalizeMessages();
  const sender = formatAddress(31_337, bridge.sourceEndpoint.address);
  const repetitions = earlier.map(({ log }) =>
    encodeFunctionData({
      abi,
      functionName: "repeatMessage",
      args: [log.topics[1] as Hex, sender, bridge.recipient, PAYLOADS.accept, []],
    }),
  );
  await sendCalls([encodeSend([]), ...repetitions], 60_000);
  await sendCalls(
    [encodeSend([]), ...Array(4).fill(encodeSend([encodeGasAttribute(5_000_000n)]))],
    60_000,
  );
  await sendMessage(PAYLOADS.accept);
  const proofs = await finalizeMessages();
  startRelayer(context);
  await waitForDelivery(proofs.slice(-1));
  assert.deepEqual(await Promise.all([proofs[0], proofs[5] as LogProof].map(getStatus)), [
    PENDING,
    PENDING,
  ]);
});

test("reports a source server that lacks a final block", async (context) => {
  const url = await source.startRpcServer((call) =>
    call.method === "eth_blockNumber" ? { result: "0x1" } : source.forwardCall(call),
  );
  const relayer = startRelayer(context, { "source-rpc-url": url, "stall-timeout-ms": 100 });
  assert.match(await relayer.waitForProblem("rpc_failed"), /is at height 1, and has lacked/);
});

test("delivers a message that was sent below the anchor's first height", async (context) => {
  const firstHeight = 30;
  const early = await createBridgeFixture(context, firstHeight);
  const hashes = [await early.sendMessage(PAYLOADS.accept)];
  await early.source.mineBlocks(firstHeight);
  hashes.push(await early.sendMessage(PAYLOADS.accept));
  await early.source.finalizeBlocks();
  early.startRelayer();
  for (const hash of hashes) {
    const { logs } = await early.source.anvil.client.getTransactionReceipt({ hash });
    await early.waitForDelivery([{ log: logs[0] } as unknown as LogProof]);
  }
});
