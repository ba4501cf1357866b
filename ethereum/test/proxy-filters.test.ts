/** The proxy's filters outlast its process and its connections. */
import assert from "node:assert/strict";
import { readdirSync, utimesSync } from "node:fs";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { Contract, type InterfaceAbi, JsonRpcProvider } from "ethers";
import {
  encodeSampleCall,
  type Json,
  Sample,
  startCertifiedChain,
} from "../../clients/provider/test/certified-chain.ts";
import { stopProvider } from "../../clients/provider/test/ethers.ts";
import {
  createFileScope,
  createTemporaryDirectory,
  waitUntil,
} from "../../clients/test-support/helpers.ts";
import { FilterDirectory } from "../src/proxy/filter-directory.ts";
import { ServiceProcess, writeTemporaryFile } from "../test-support/service.ts";

const scope = createFileScope();
const chain = await startCertifiedChain(scope);
const anchor = writeTemporaryFile(scope, JSON.stringify(chain.anchor));
const address = chain.sample;
const createCall = (method: string, ...params: unknown[]) => ({
  jsonrpc: "2.0",
  id: 1,
  method,
  params,
});

/** Starts a proxy with default options, whose home directory is `homeDirectory`. */
function startProxy(context: TestContext, homeDirectory: string) {
  const options = { anchor, url: chain.endpoint, "rpc-url": chain.anvil.url };
  const service = new ServiceProcess(context, "proxy", options, {
    environment: { HOME: homeDirectory },
  });
  const postBody = async (body: unknown, signal?: AbortSignal): Promise<Json> => {
    const headers = { "content-type": "application/json" };
    const init = { method: "POST", headers, body: JSON.stringify(body), signal };
    return (await service.sendRequest("/", init)).json();
  };
  const installFilter = async (): Promise<string> =>
    (await postBody(createCall("eth_newFilter", { address }))).result;
  const pollValues = async (id: string): Promise<number[]> =>
    (await postBody(createCall("eth_getFilterChanges", id))).result.map(({ data }: Json) =>
      Number(data),
    );
  return { service, postBody, installFilter, pollValues };
}

async function finalizeEvent(value: number): Promise<void> {
  await chain.sendTransaction({ to: address, data: encodeSampleCall("storeValues", value - 1, 1) });
  await chain.finalizeBlocks();
}

test("an ethers listener gets each event once across restarts", async (context) => {
  const homeDirectory = createTemporaryDirectory(scope);
  let proxy = startProxy(context, homeDirectory);
  let hasFilter = false;
  const provider = new (class extends JsonRpcProvider {
    override async _send(payload: Json): Promise<Json> {
      const reply = await proxy
        .postBody(payload)
        .catch(() => ({ id: payload.id, error: { code: -32603 } }));
      hasFilter ||= payload.method === "eth_newFilter";
      return [reply];
    }
  })(undefined, 31_337, {
    pollingInterval: 50,
    cacheTimeout: -1,
    batchMaxCount: 1,
    staticNetwork: true,
  });
  context.after(() => stopProvider(provider));
  const values: number[] = [];
  const contract = new Contract(address, Sample.abi as InterfaceAbi, provider);
  await contract.on("Stored", (_sender, _key, value) => values.push(Number(value)));
  await waitUntil("a filter", () => hasFilter);
  // ethers polls a filter only at a block that it sees while it is idle.
  const waitForValue = (value: number) =>
    waitUntil(
      `event ${value}`,
      async () => (await chain.finalizeBlocks()) && values.includes(value),
    );
  await finalizeEvent(1);
  await waitForValue(1);
  for (const [index, signal] of (["SIGTERM", "SIGKILL"] as const).entries()) {
    await proxy.service.stopProcess(signal);
    await finalizeEvent(index + 2);
    proxy = startProxy(context, homeDirectory);
    await waitForValue(index + 2);
  }
  assert.deepEqual(values, [1, 2, 3]);
});

test("a poll consumes no log if its client leaves during another call of the batch", async (context) => {
  const { postBody, installFilter, pollValues } = startProxy(
    context,
    createTemporaryDirectory(scope),
  );
  const id = await installFilter();
  await finalizeEvent(11);
  const hash = await chain.sendTransaction({
    to: address,
    data: encodeSampleCall("storeValues", 11, 1),
  });
  const batch = [
    createCall("eth_getFilterChanges", id),
    createCall("pelagic_waitForFinalReceipt", hash),
  ];
  await assert.rejects(postBody(batch, AbortSignal.timeout(1000)));
  await chain.finalizeBlocks();
  const values: number[] = [];
  await waitUntil(
    "the last event",
    async () => values.push(...(await pollValues(id))) && values.includes(12),
  );
  assert.deepEqual(values, [11, 12]);
});

test("a poll loses no log if the proxy crashes during another call of the batch", async (context) => {
  const homeDirectory = createTemporaryDirectory(scope);
  const { service, postBody, installFilter, pollValues } = startProxy(context, homeDirectory);
  const id = await installFilter();
  await finalizeEvent(15);
  const hash = await chain.sendTransaction({
    to: address,
    data: encodeSampleCall("storeValues", 15, 1),
  });
  const poll = createCall("eth_getFilterChanges", id);
  // Only 16 calls run at once, so the last one starts when the poll has ended.
  const waits = Array(15).fill(createCall("pelagic_waitForFinalReceipt", hash));
  const markerId = await installFilter();
  const batch = [poll, ...waits, createCall("eth_uninstallFilter", markerId)];
  const failure = assert.rejects(postBody(batch));
  await waitUntil(
    "the last call",
    async () => (await postBody(createCall("eth_getFilterChanges", markerId))).error,
  );
  assert.deepEqual(await pollValues(id), []);
  await service.stopProcess("SIGKILL");
  await failure;
  await chain.finalizeBlocks();
  assert.deepEqual(await startProxy(context, homeDirectory).pollValues(id), [15, 16]);
});

test("serves filters without a writable directory, and warns", async (context) => {
  const { service, installFilter, pollValues } = startProxy(context, anchor);
  const id = await installFilter();
  await finalizeEvent(21);
  assert.deepEqual([await pollValues(id), await pollValues(id)], [[21], []]);
  await service.waitForOutput(/(filters_not_stored)/);
});

test("prunes the least recently written records", async () => {
  const directory = createTemporaryDirectory(scope);
  const store = new FilterDirectory(directory, { logWarning: () => assert.fail("a warning") });
  for (const [id, seconds] of [
    ["0x1", 30],
    ["0x2", 10],
    ["0x3", 20],
  ] as const) {
    await store.writeRecord(id, "{}", false);
    utimesSync(join(directory, id), seconds, seconds);
  }
  await store.pruneRecords(2);
  assert.deepEqual(readdirSync(directory).sort(), ["0x1", "0x3"]);
});

test("a stop waits for a pending delivery, and starts no other", async () => {
  const store = new FilterDirectory(createTemporaryDirectory(scope), {
    logWarning: () => assert.fail("a warning"),
  });
  await store.writeRecord("0x1", "pending", true);
  const stop = store.finishDeliveries().then(() => store.readRecord("0x1"));
  void store.writeRecord("0x2", "pending", true);
  await store.writeRecord("0x1", "delivered", false);
  assert.deepEqual([await stop, await store.readRecord("0x2")], ["delivered", undefined]);
});
