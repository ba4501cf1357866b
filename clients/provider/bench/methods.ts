/**
 * Times each method on a new provider, and prints the median time above that of its requests. The
 * answers of anvil and the certificates are replayed from memory, so only verification remains.
 */
import { TrustAnchor } from "pelagic-client";
import { toHex } from "viem";
import { listIntegers } from "../../test-support/test-chain.ts";
import {
  encodeSampleCall,
  type Json,
  SENDER,
  startCertifiedChain,
} from "../test/certified-chain.ts";

const RUN_COUNT = 7;

const cleanups: (() => unknown)[] = [];
const scope = { after: (cleanUp: () => unknown) => cleanups.unshift(cleanUp) };
const chain = await startCertifiedChain(scope, { "gas-limit": 100_000_000 });
const storeValue = (key: number) =>
  chain.sendTransaction({
    to: chain.sample,
    data: encodeSampleCall("storeValues", key, 1),
    gas: 90_000n,
  });
await chain.finalizeBlocks(10_000);
const small = { hash: await storeValue(0), block: await chain.finalizeBlocks() };
const hashes: string[] = [];
for (const key of listIntegers(1, 1000)) hashes.push(await storeValue(key));
const large = { hash: hashes[0], block: await chain.finalizeBlocks() };

const anchor = new TrustAnchor(chain.anchor);
const answers = new Map<string, string>();
let requestCount = 0;
const replayAnswer: typeof fetch = async (url, init) => {
  const key = `${url} ${init?.body}`;
  requestCount++;
  if (!answers.has(key)) answers.set(key, await (await fetch(url, init)).text());
  return new Response(answers.get(key));
};

async function reportMethod(label: string, method: string, ...params: Json[]): Promise<void> {
  const durationsMs: number[] = [];
  // The first run records the answers.
  for (const _ of listIntegers(0, RUN_COUNT + 1)) {
    const provider = chain.createProvider({ anchor, fetch: replayAnswer, rpcFetch: replayAnswer });
    requestCount = 0;
    const startMs = performance.now();
    await provider.sendCall(method, ...params);
    durationsMs.push(performance.now() - startMs);
  }
  const sorted = durationsMs.slice(1).sort((left, right) => left - right);
  const [medianMs, maxMs] = [sorted[RUN_COUNT >> 1], sorted.at(-1)].map((value) =>
    value?.toFixed(0),
  );
  console.log(
    `${method} ${label}: median ${medianMs} ms, maximum ${maxMs} ms, ${requestCount} requests`,
  );
}

try {
  // The first calls of a process run before the JIT compiler has optimized them.
  for (const label of ["first calls", "later calls", "later calls"])
    await reportMethod(label, "eth_getBalance", SENDER.address);
  for (const method of ["eth_getTransactionCount", "eth_getCode"])
    await reportMethod("", method, method === "eth_getCode" ? chain.sample : SENDER.address);
  await reportMethod("", "eth_getStorageAt", chain.sample, "0x0");
  for (const count of [1, 100]) {
    const call = { to: chain.sample, data: encodeSampleCall("sumValues", count) };
    for (const method of ["eth_call", "eth_estimateGas"])
      await reportMethod(`${count} slots`, method, call);
  }
  await reportMethod("1,000 transactions", "eth_gasPrice");
  for (const [label, { hash, block }] of Object.entries({ small, large })) {
    await reportMethod(`${label}, hashes`, "eth_getBlockByNumber", block, false);
    await reportMethod(`${label}, full`, "eth_getBlockByNumber", block, true);
    await reportMethod(label, "eth_getTransactionByHash", hash);
    await reportMethod(label, "eth_getTransactionReceipt", hash);
    await reportMethod(label, "eth_getBlockReceipts", block);
    await reportMethod(label, "pelagic_proveLog", hash, "0x0");
    await reportMethod(label, "eth_getLogs", { fromBlock: block, toBlock: block });
  }
  for (const count of [100, 1000, 10_000]) {
    const range = { fromBlock: toHex(Number(small.block) - count + 1), toBlock: small.block };
    await reportMethod(`${count} blocks`, "eth_getLogs", range);
  }
} finally {
  for (const cleanUp of cleanups) await cleanUp();
}
