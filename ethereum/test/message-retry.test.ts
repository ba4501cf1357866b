/** A retry has a bounded cost, and waits for no other message. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { toFunctionSelector } from "viem";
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
