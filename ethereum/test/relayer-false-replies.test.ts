/** One false reply of a server delays a relayer, and costs at most one transaction. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { type Hex, keccak256, numberToHex, pad, parseEther } from "viem";
import { privateKeyToAddress } from "viem/accounts";
import { waitUntil } from "../../clients/test-support/helpers.ts";
import { sendJson } from "../../clients/test-support/mock-server.ts";
import { FUNDED_KEY } from "../test-support/anvil.ts";
import { createBridgeFixture, PAYLOADS } from "../test-support/bridge-fixture.ts";
import { falsifyResult } from "../test-support/false-replies.ts";
import {
  forwardRequest,
  type Provider,
  type RpcRequest,
  startProvider,
} from "../test-support/provider.ts";
import { createRelayerFixture } from "../test-support/relayer-fixture.ts";

const RELAYER = { address: privateKeyToAddress(FUNDED_KEY) };
const OPTIONS = { "inclusion-timeout-ms": 300 };
const FIRST_SEED = Number(process.env.PELAGIC_FIRST_SEED ?? 0);
/** Each returns a well-formed false result. */
const CHANGES: ((result: unknown, seed: number) => unknown)[] = [
  falsifyResult,
  (result) => changeQuantities(result, () => 1n),
  (result) => changeQuantities(result, (value) => value + 2n ** 62n),
];

/** Changes a quantity, the last word of data, or the fields of a block that only a relayer reads. */
function changeQuantities(result: unknown, change: (value: bigint) => bigint): unknown {
  if (typeof result !== "string") {
    const { gasLimit } = Object(result);
    return gasLimit ? { ...Object(result), gasLimit: changeQuantities(gasLimit, change) } : null;
  }
  if (result.length < 66) return numberToHex(change(BigInt(result)));
  const word = BigInt.asUintN(256, change(BigInt(`0x${result.slice(-64)}`)));
  return result.slice(0, -64) + pad(numberToHex(word)).slice(2);
}

/** Requests have one kind if they have the same method, function and kind of block. */
function getKind({ method, params = [] }: RpcRequest): string {
  const selector = (Object(params[0]).data as Hex | undefined)?.slice(0, 10) ?? "";
  return `${method} ${selector} ${typeof params[1]}`;
}

/**
 * Falsifies, for each of `CHANGES` and each kind of request that `completeWork` causes, one reply.
 * `completeWork` must still succeed, with at most one more transaction.
 */
async function falsifyEachKind(
  providers: readonly Provider[],
  kindCount: number,
  completeWork: () => Promise<unknown>,
  countTransactions: () => Promise<number>,
): Promise<void> {
  await completeWork();
  for (const provider of providers) provider.requests.length = 0;
  const targets = await waitUntil(`${kindCount} kinds of request`, async () => {
    await completeWork();
    const kinds = providers.flatMap((provider) =>
      Array.from(new Set(provider.requests.map(getKind)), (kind) => ({ provider, kind })),
    );
    return kinds.length >= kindCount ? kinds : undefined;
  });
  for (const { provider, kind } of targets) {
    for (const [index, change] of CHANGES.entries()) {
      const seed = Number(BigInt(keccak256(Buffer.from(`${FIRST_SEED} ${kind}`))) % 8n);
      const [description, firstCount] = [
        `${kind}, change ${index}, seed ${seed}`,
        await countTransactions(),
      ];
      let hasFalsified = false;
      provider.behavior = async (exchange) => {
        if (hasFalsified || getKind(exchange.request) !== kind) return forwardRequest(exchange);
        hasFalsified = true;
        const reply = await exchange.callBackend();
        sendJson(exchange.response, { ...reply, result: change(reply.result, seed) });
      };
      let workCount = 0;
      await waitUntil(description, async () => {
        await completeWork().catch((cause) => Promise.reject(new Error(description, { cause })));
        workCount++;
        return hasFalsified;
      });
      assert.ok((await countTransactions()) - firstCount <= workCount + 1, description);
    }
  }
  await completeWork();
}

test("records each height after any one false reply", async (context) => {
  const { client, finalizeHeight, provider, startRelayer, waitForHeight } =
    await createRelayerFixture(context);
  const relayer = startRelayer(OPTIONS);
  let height = 5n;
  await waitForHeight(height);
  const recordHeight = (): Promise<unknown> => {
    finalizeHeight();
    return waitForHeight(++height);
  };
  await falsifyEachKind([provider], 11, recordHeight, () => client.getTransactionCount(RELAYER));
  await relayer.waitUntilReady();
});

test("delivers each message after any one false reply of either server", async (context) => {
  const bridge = await createBridgeFixture(context);
  const { client } = bridge.destination;
  await client.setBalance({ ...RELAYER, value: parseEther("1") });
  await client.mine({ blocks: 1 });
  const sourceProxy = await startProvider(context, bridge.source.anvil.url);
  const relayer = bridge.startRelayer({ ...OPTIONS, "source-rpc-url": sourceProxy.url });
  const deliverMessage = async (): Promise<void> => {
    await bridge.sendMessage(PAYLOADS.accept);
    await bridge.waitForDelivery(await bridge.finalizeMessages());
  };
  await falsifyEachKind([sourceProxy, bridge.destinationProxy], 17, deliverMessage, () =>
    client.getTransactionCount(RELAYER),
  );
  await relayer.waitUntilReady();
  assert.doesNotMatch(relayer.output, /skipped a message|budget_exhausted/);
});
