/**
 * A server changes one part of one answer, for every part of every answer that a method needs. The
 * method must give the honest result, or fail with a reason that blames the server.
 */
import assert from "node:assert/strict";
import { test } from "node:test";
import { PelagicClient, PelagicError } from "pelagic-client";
import { ProviderError } from "pelagic-provider";
import { pad } from "viem";
import { createFileScope } from "../../test-support/helpers.ts";
import {
  assertRejects,
  type Call,
  createBlobFields,
  encodeSampleCall,
  type Json,
  RECIPIENT,
  SENDER,
  startCertifiedChain,
} from "./certified-chain.ts";

const SERVER_REASONS = [
  "verification_failed",
  "block_unavailable",
  "rpc_failed",
  "transaction_unknown",
  "nonce_unknown",
  "unsupported_feature",
];

const chain = await startCertifiedChain(createFileScope());
const { sample, askAnvil } = chain;
const hashes = await chain.sendEachType();
await chain.finalizeBlocks();
const small = await chain.sendTransaction({
  to: sample,
  data: encodeSampleCall("storeValues", 4, 1),
  value: 9n,
});
await chain.finalizeBlocks(2);
const { hash: blockHash } = await askAnvil("eth_getBlockByNumber", "0x3", false);
const pending = await chain.sendTransaction({ to: RECIPIENT, ...createBlobFields() });

// Certificates have their own tests, and would take most of the time here.
const client = new PelagicClient({ anchor: chain.anchor, endpoints: [chain.endpoint] });
const certificates = await Promise.all([1, 2, 3, 4].map((height) => client.getCertificate(height)));
client.getLatest = async () => certificates[3] as never;
client.getCertificate = async (height) =>
  certificates[Number(height) - 1] ?? Promise.reject(new PelagicError("not_final", "not final"));
const honestAnswers = new Map<string, Json>();

/** Yields each variant of `json` that differs in one part, with the path of that part. */
function* listMutations(json: Json, path = "result"): Generator<[path: string, json: Json]> {
  if (json !== null) yield [`${path} = null`, null];
  if (typeof json === "string") {
    const changeDigit = (index: number) =>
      json.slice(0, index) + (json[index] === "1" ? "0" : "1") + json.slice(index + 1);
    if (json.length > 2) yield [`${path}: last digit`, changeDigit(json.length - 1)];
    yield [`${path}: leading zeros`, `0x00${json.slice(2)}`];
  } else if (Array.isArray(json)) {
    yield [`${path}: added item`, [...json, json.at(-1) ?? pad("0x01")]];
    if (json.length > 1) yield [`${path}: reversed`, json.toReversed()];
    for (const [index, item] of json.entries()) {
      yield [`${path}[${index}]: removed`, json.toSpliced(index, 1)];
      for (const [itemPath, mutation] of listMutations(item, `${path}[${index}]`))
        yield [itemPath, json.with(index, mutation)];
    }
  } else if (typeof json === "object" && json !== null) {
    yield [`${path}: added field`, { ...json, injected: "0x1" }];
    for (const [key, value] of Object.entries(json)) {
      for (const [fieldPath, mutation] of listMutations(value, `${path}.${key}`))
        yield [fieldPath, { ...json, [key]: mutation ?? undefined }];
    }
  } else {
    yield [`${path}: replaced`, json === null ? RECIPIENT : !json];
  }
}

/** Runs `call` on a new provider. `changeAnswer` receives each request and its honest answer. */
function runWithServer(call: Call, changeAnswer: (key: string, answer: Json) => Json) {
  const rpcFetch = async (_url: unknown, init?: RequestInit) => {
    const key = String(init?.body);
    if (!honestAnswers.has(key)) honestAnswers.set(key, await chain.forwardCall(JSON.parse(key)));
    const text = JSON.stringify(changeAnswer(key, honestAnswers.get(key)));
    return { status: 200, text: async () => text } as Response;
  };
  return chain.createProvider({ client, rpcFetch, osakaTime: Infinity }).request(call);
}

const sumValues = { to: sample, data: encodeSampleCall("sumValues", 3) };
for (const [method, ...params] of [
  ["eth_chainId"],
  ["eth_gasPrice"],
  ["eth_getBalance", SENDER.address],
  ["eth_getBalance", pad("0xabcdef", { size: 20 }), "0x1"],
  ["eth_getTransactionCount", SENDER.address, { blockHash }],
  ["eth_getCode", sample],
  ["eth_getStorageAt", sample, "0x0"],
  ["eth_getStorageAt", sample, "0x9"],
  ["eth_getTransactionCount", RECIPIENT, "pending"],
  ["eth_call", sumValues],
  ["eth_estimateGas", { from: SENDER.address, to: RECIPIENT, value: "0x1" }],
  ["eth_getBlockByNumber", "0x2", false],
  ["eth_getBlockByNumber", "earliest", false],
  ["eth_getBlockByNumber", "latest", false],
  ["eth_getBlockByHash", blockHash, true],
  ["eth_getBlockTransactionCountByNumber", "0x3"],
  ["eth_getTransactionByBlockHashAndIndex", blockHash, "0x0"],
  ["eth_getTransactionByHash", small],
  ["eth_getTransactionByHash", pending],
  ["eth_getRawTransactionByHash", small],
  ["eth_getTransactionBySenderAndNonce", SENDER.address, "0x8"],
  ["eth_getTransactionReceipt", hashes[4]],
  ["eth_getTransactionReceipt", pending],
  ["eth_getBlockReceipts", "0x3"],
  ["eth_getLogs", { fromBlock: "0x3", address: sample }],
  ["pelagic_proveLog", small, "0x0"],
] as [string, ...unknown[]][]) {
  test(`${method} ${JSON.stringify(params).slice(0, 50)}`, async (context) => {
    const call = { method, params };
    const keys = new Set<string>();
    const expected = await runWithServer(call, (key, answer) => keys.add(key) && answer);
    let [mutationCount, rejectionCount] = [0, 0];
    for (const target of keys) {
      for (const [path, result] of listMutations(honestAnswers.get(target).result)) {
        const description = `${target}: ${path}`;
        mutationCount++;
        await runWithServer(call, (key, answer) => (key === target ? { result } : answer)).then(
          (actual) => assert.deepEqual(actual, expected, description),
          (error) => {
            const blamesServer =
              error instanceof ProviderError && SERVER_REASONS.includes(error.reason);
            assert.ok(blamesServer, `${description}: ${error.stack}`);
            rejectionCount++;
          },
        );
      }
    }
    context.diagnostic(`${mutationCount} mutations, ${rejectionCount} rejected`);
    assert.ok(rejectionCount > 0);
  });
}

test("rejects valid answers about another block, account or slot", async () => {
  const absent = pad("0xabcdef", { size: 20 });
  for (const [method, params, rpcMethod, otherParams] of [
    ["eth_getBalance", [SENDER.address], "eth_getProof", [SENDER.address, [], "0x1"]],
    ["eth_getBalance", [SENDER.address], "eth_getProof", [absent, [], "0x4"]],
    ["eth_getStorageAt", [sample, "0x0"], "eth_getProof", [sample, [pad("0x09")], "0x4"]],
    ["eth_getBlockByNumber", ["0x2"], "eth_getBlockByHash", [blockHash, true]],
    ["eth_getLogs", [{ fromBlock: "0x3" }], "eth_getBlockByNumber", ["0x0", false]],
    ["eth_getLogs", [{ blockHash }], "eth_getBlockReceipts", ["0x4"]],
    ["eth_getTransactionReceipt", [pending], "eth_getTransactionByHash", [small]],
  ] as [string, unknown[], string, unknown[]][]) {
    const result = await askAnvil(rpcMethod, ...otherParams);
    const request = runWithServer({ method, params }, (key, answer) =>
      JSON.parse(key).method === rpcMethod ? { result } : answer,
    );
    await assertRejects(request, "verification_failed");
  }
});

test("rejects a forged header although the other answers fit it", async () => {
  const { stateRoot } = await askAnvil("eth_getBlockByNumber", "0x1", false);
  const proof = await askAnvil("eth_getProof", SENDER.address, [], "0x1");
  const balance = runWithServer(
    { method: "eth_getBalance", params: [SENDER.address] },
    (key, { result }) => ({
      result: key.includes("eth_getProof") ? proof : { ...result, stateRoot },
    }),
  );
  await assertRejects(balance, "verification_failed", /hash of block 4/);
  // An empty bloom filter would hide the block's logs.
  const logsBloom = pad("0x", { size: 256 });
  const logs = runWithServer(
    { method: "eth_getLogs", params: [{ fromBlock: "0x3" }] },
    (key, { result }) => ({
      result: key.includes("eth_getBlockByNumber") ? { ...result, logsBloom } : result,
    }),
  );
  await assertRejects(logs, "verification_failed", /hash of block 3/);
});

test("finds a final transaction that the server calls pending", async () => {
  const call = { method: "eth_getTransactionReceipt", params: [hashes[1]] };
  const receipt = await runWithServer(call, (key, { result }) => ({
    result: key.includes("eth_getTransactionByHash") ? { ...result, blockNumber: null } : result,
  }));
  assert.equal(receipt.blockNumber, "0x2");
});
