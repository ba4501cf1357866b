/** Listeners get the same events from the provider as from the node, however blocks become final. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { BrowserProvider, Contract, type InterfaceAbi } from "ethers";
import { createPublicClient, custom } from "viem";
import { createFileScope, waitUntil } from "../../test-support/helpers.ts";
import { listIntegers } from "../../test-support/test-chain.ts";
import type { FilterStore } from "../src/index.ts";
import {
  assertRejects,
  type Call,
  encodeSampleCall,
  type Json,
  Sample,
  startCertifiedChain,
} from "./certified-chain.ts";
import { stopProvider } from "./ethers.ts";

const chain = await startCertifiedChain(createFileScope());
const address = chain.sample;

/** Mines one block for each of `keys`, with an event whose value is the key plus 1. */
async function emitEvents(keys: readonly number[]): Promise<void> {
  for (const key of keys) {
    await chain.sendTransaction({ to: address, data: encodeSampleCall("storeValues", key, 1) });
    await chain.mineBlocks();
  }
}

function createFilterStore(records: Map<string, string>): FilterStore {
  return {
    readRecord: async (id) => records.get(id),
    writeRecord: async (id, record) => void records.set(id, record),
    deleteRecord: async (id) => records.delete(id),
  };
}

const listValues = (logs: Json[]): number[] => logs.map(({ data }) => Number(data));

test("ethers and viem get each event of a batch of final blocks once, as from the node", async (context) => {
  const servers = [
    chain.createProvider(),
    { request: ({ method, params = [] }: Json) => chain.askAnvil(method, ...params) },
  ];
  const received: number[][] = [];
  for (const server of servers) {
    const [ethersValues, viemValues, methods]: [number[], number[], string[]] = [[], [], []];
    const request = (call: Call) => server.request(call).finally(() => methods.push(call.method));
    const waitForListener = async (): Promise<void> => {
      await waitUntil("a filter", () => methods.includes("eth_newFilter"));
      // Each library has read its first height by the time of its third request after that.
      methods.length = 0;
      await waitUntil("three polls", () => methods.length >= 3);
    };
    const provider = new BrowserProvider({ request }, undefined, {
      pollingInterval: 50,
      cacheTimeout: -1,
    });
    context.after(() => stopProvider(provider));
    const contract = new Contract(address, Sample.abi as InterfaceAbi, provider);
    await contract.on("Stored", (_sender, _key, value) => ethersValues.push(Number(value)));
    await waitForListener();
    const client = createPublicClient({ transport: custom({ request }), pollingInterval: 50 });
    const onLogs = (logs: Json[]) => viemValues.push(...listValues(logs));
    context.after(client.watchContractEvent({ address, abi: Sample.abi, onLogs }));
    await waitForListener();
    received.push(ethersValues, viemValues);
  }
  await emitEvents(listIntegers(0, 8));
  await chain.finalizeBlocks(0);
  await emitEvents([8]);
  // ethers polls a filter only at a block that it sees while it is idle.
  await waitUntil(
    "the last event",
    async () => (await chain.finalizeBlocks()) && received.every((values) => values.includes(9)),
  );
  for (const values of received) assert.deepEqual(values, listIntegers(1, 9));
});

test("returns each final log of its range once, through concurrent, failed and aborted polls", async () => {
  let isDown = false;
  const rpcUrl = await chain.startRpcServer((call) =>
    isDown ? { error: { code: -32603 } } : chain.forwardCall(call),
  );
  const { sendCall, request } = chain.createProvider({ rpcUrl });
  await emitEvents([20]);
  const fromBlock = await chain.finalizeBlocks(0);
  const rangeId = await sendCall("eth_newFilter", {
    address,
    fromBlock,
    toBlock: `0x${(Number(fromBlock) + 1).toString(16)}`,
  });
  const id = await sendCall("eth_newFilter", { address });
  const pollFilter = async (filterId = id) =>
    listValues(await sendCall("eth_getFilterChanges", filterId));
  await emitEvents([21, 22]);
  assert.deepEqual(await pollFilter(), []);
  await chain.finalizeBlocks(0);
  isDown = true;
  await assertRejects(pollFilter(), "rpc_failed");
  isDown = false;
  await assert.rejects(
    request({ method: "eth_getFilterChanges", params: [id] }, { signal: AbortSignal.abort() }),
  );
  assert.deepEqual(await Promise.all([pollFilter(), pollFilter()]), [[22, 23], []]);
  assert.deepEqual([await pollFilter(rangeId), await pollFilter(rangeId)], [[21, 22], []]);
  assert.equal(await sendCall("eth_uninstallFilter", id), true);
  await assertRejects(pollFilter(), "filter_unknown", /filter not found/);
});

test("a stored filter continues in another provider, and reports a delivery that never ended", async () => {
  const records = new Map<string, string>();
  const filterStore = createFilterStore(records);
  const restartProvider = () => chain.createProvider({ filterStore });
  const first = restartProvider();
  const id = await first.sendCall("eth_newFilter", { address, topics: [null] });
  const pollFilter = async (provider = restartProvider(), isDelivered?: Promise<boolean>) => {
    const call = { method: "eth_getFilterChanges", params: [id] };
    // The record of a delivery is written after the poll.
    return listValues(await provider.request(call, { isDelivered }).finally(setImmediate));
  };
  const finalizeEvent = async (key: number) => {
    await emitEvents([key]);
    return Number(await chain.finalizeBlocks(0));
  };
  await finalizeEvent(100);
  assert.deepEqual(await pollFilter(first, Promise.resolve(false)), [101]);
  assert.deepEqual(
    [await pollFilter(), await pollFilter(), await pollFilter(first)],
    [[101], [], []],
  );

  const height = await finalizeEvent(101);
  assert.deepEqual(await pollFilter(first, new Promise(() => {})), [102]);
  await finalizeEvent(102);
  assert.deepEqual(await pollFilter(first), []);
  for (const isDelivered of [false, true]) {
    const poll = pollFilter(restartProvider(), Promise.resolve(isDelivered));
    await assertRejects(poll, "poll_interrupted", new RegExp(`blocks ${height} to ${height};`));
  }
  assert.deepEqual(await pollFilter(), [103]);

  records.set(id, "{}");
  await assertRejects(pollFilter(), "filter_unknown", /corrupt/);
  assert.equal(await restartProvider().sendCall("eth_uninstallFilter", id), true);
  assert.equal(records.size, 0);
});

test("a stored filter delivers the logs of a poll during which its provider has crashed", {
  todo: "expected to fail: JSON-RPC has no acknowledgement, so they may have arrived",
}, async () => {
  const filterStore = createFilterStore(new Map());
  const first = chain.createProvider({ filterStore });
  const id = await first.sendCall("eth_newFilter", { address });
  const call = { method: "eth_getFilterChanges", params: [id] };
  await emitEvents([110]);
  await chain.finalizeBlocks(0);
  await first.request(call, { isDelivered: new Promise(() => {}) });
  assert.deepEqual(listValues(await chain.createProvider({ filterStore }).request(call)), [111]);
});
