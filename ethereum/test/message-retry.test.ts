/** A retry has a bounded cost, and waits for no other message. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { type Hex, parseTransaction, toFunctionSelector } from "viem";
import { waitUntil } from "../../clients/test-support/helpers.ts";
import { sendJson } from "../../clients/test-support/mock-server.ts";
import { describeExcess } from "../src/relayer/messages/batch.ts";
import type { Message } from "../src/relayer/messages/message.ts";
import { createBridgeFixture, DELIVERED, PAYLOADS } from "../test-support/bridge-fixture.ts";
import { createErrorReply, forwardRequest, listTransactions } from "../test-support/provider.ts";

test("pays for two retries that revert if the endpoint has no receipts", async (context) => {
  const bridge = await createBridgeFixture(context);
  await bridge.sendMessage(PAYLOADS.acceptOnlyRetryEstimate);
  await bridge.finalizeMessages();
  bridge.destinationProxy.behavior = (exchange) =>
    exchange.request.method === "eth_getTransactionReceipt"
      ? sendJson(exchange.response, { result: null })
      : forwardRequest(exchange);
  const output = await bridge.startRelayer().waitForOutput(/(had no effect[^"]*)/);
  assert.equal(
    new Set(listTransactions(bridge.destinationProxy).map(({ nonce }) => nonce)).size,
    3,
  );
  assert.match(output, /the next one is in a day/);
});

test("retries a failed message while every batch fails", async (context) => {
  const bridge = await createBridgeFixture(context);
  const { client, waitForReceipt } = bridge.destination;
  await bridge.sendMessage(PAYLOADS.revert);
  const [proof] = await bridge.finalizeMessages();
  const relayer = bridge.startRelayer();
  await relayer.waitForOutput(/(cannot retry a failed message)/);
  const selector = toFunctionSelector("getProvedWords(uint256,uint256)");
  bridge.destinationProxy.behavior = (exchange) =>
    (Object(exchange.request.params?.[0]).data?.startsWith(selector)
      ? createErrorReply(-32000, "refused")
      : forwardRequest)(exchange);
  await relayer.waitForProblem("rpc_failed");
  await waitForReceipt(
    client.writeContract({ ...bridge.endpoint, functionName: "repairRecipient" }),
  );
  await waitUntil("the retry", async () => (await bridge.getStatus(proof)) === DELIVERED);
});

test("skips a message that is a million blocks below the anchor's first height", () => {
  const proof = { height: 1n, transactionIndex: 0n, receiptProof: [] };
  const message = {
    gasLimit: 200_000,
    payloadSize: 0,
    proof,
    certifiedHeight: 1_000_001n,
    sharers: [],
  };
  assert.match(String(describeExcess(message as unknown as Message, 2_000_000)), /its proof has/);
});

test("retries a message whose lost retries were replaced by deliveries", async (context) => {
  const bridge = await createBridgeFixture(context);
  const { client, waitForReceipt } = bridge.destination;
  await bridge.sendMessage(PAYLOADS.revert);
  const [proof] = await bridge.finalizeMessages();
  const relayer = bridge.startRelayer();
  await relayer.waitForOutput(/(cannot retry a failed message)/);
  const selector = toFunctionSelector("retryMessage(bytes32,bytes,address,bytes,uint256)");
  const lostNonces = new Set<number | undefined>();
  bridge.destinationProxy.behavior = (exchange) => {
    const { method, params } = exchange.request;
    if (method !== "eth_sendRawTransaction") return forwardRequest(exchange);
    const { data, nonce } = parseTransaction(params?.[0] as Hex);
    const isRetry = data?.startsWith(selector);
    if (!isRetry || (lostNonces.size === 2 && !lostNonces.has(nonce)))
      return forwardRequest(exchange);
    lostNonces.add(nonce);
    exchange.response.destroy();
  };
  await waitForReceipt(
    client.writeContract({ ...bridge.endpoint, functionName: "repairRecipient" }),
  );
  for (const count of [1, 2]) {
    await waitUntil("a lost retry", async () => lostNonces.size === count);
    await bridge.sendMessage(PAYLOADS.accept);
    await bridge.finalizeMessages();
  }
  await waitUntil("the retry", async () => (await bridge.getStatus(proof)) === DELIVERED);
});
