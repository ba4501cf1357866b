/** Each method gives the answer of an honest node, and names the cause when it has none. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { getAddress, type Hex, keccak256, numberToHex, pad, parseGwei, toHex } from "viem";
import { createFileScope } from "../../test-support/helpers.ts";
import { startServer } from "../../test-support/mock-server.ts";
import { listIntegers } from "../../test-support/test-chain.ts";
import {
  assertRejects,
  CHAIN_ID,
  encodeSampleCall,
  type Json,
  RECIPIENT,
  SENDER,
  startCertifiedChain,
} from "./certified-chain.ts";
import { compileContract } from "./contracts.ts";

const chain = await startCertifiedChain(createFileScope());
const { sample, askAnvil, forwardCall, createProvider, startRpcServer } = chain;
const hashes = await chain.sendEachType();
const number = await chain.finalizeBlocks();
const { hash: blockHash } = await askAnvil("eth_getBlockByNumber", number, false);
await chain.finalizeBlocks(6);
const { sendCall, proveLog } = createProvider();

/** Removes what no header commits to, and anvil's nonstandard fields of receipts. */
function removeUnverifiable(json: Json): Json {
  return JSON.parse(JSON.stringify(json), function (key, value) {
    const isOmitted =
      ["totalDifficulty", "blobGasPrice"].includes(key) ||
      (key === "blockTimestamp" && "cumulativeGasUsed" in this) ||
      (key === "chainId" && value === null);
    // anvil's size lacks the byte of the empty list of withdrawals.
    if (key === "size") return toHex(Number(value) + 1);
    return isOmitted ? undefined : value;
  });
}

async function assertSameAnswer(method: string, ...params: unknown[]): Promise<void> {
  const expected = removeUnverifiable(await askAnvil(method, ...params));
  assert.deepEqual(await sendCall(method, ...params), expected, `${method} ${params}`);
}

test("returns anvil's blocks, and its transactions and receipts of each type", async () => {
  const { transactions } = await sendCall("eth_getBlockByHash", blockHash, true);
  assert.equal(transactions.map(({ type }: Json) => Number(type)).join(""), "0012422");
  // Block 0 is below the anchor's first height.
  const { parentHash } = await askAnvil("eth_getBlockByNumber", "0x1", false);
  assert.equal((await sendCall("eth_getBlockByNumber", "earliest")).hash, parentHash);
  for (const isFull of [false, true]) {
    for (const block of ["0x1", number, "latest"])
      await assertSameAnswer("eth_getBlockByNumber", block, isFull);
    await assertSameAnswer("eth_getBlockByHash", blockHash, isFull);
  }
  for (const [index, hash] of hashes.entries()) {
    await assertSameAnswer("eth_getTransactionByHash", hash);
    await assertSameAnswer("eth_getTransactionReceipt", hash);
    await assertSameAnswer("eth_getTransactionByBlockHashAndIndex", blockHash, toHex(index));
    assert.equal(keccak256(await sendCall("eth_getRawTransactionByHash", hash)), hash);
  }
  await assertSameAnswer("eth_getTransactionByBlockNumberAndIndex", number, "0x7");
  await assertSameAnswer("eth_getBlockReceipts", number);
  await assertSameAnswer("eth_getBlockTransactionCountByNumber", number);
  await assertSameAnswer("eth_getBlockTransactionCountByHash", blockHash);
  for (const method of ["eth_blockNumber", "eth_chainId", "net_version"])
    await assertSameAnswer(method);
});

test("returns anvil's state, by each form of the block parameter", async () => {
  for (const block of ["latest", "0x1", { blockHash }, { blockNumber: number }]) {
    for (const address of [SENDER.address, sample, RECIPIENT, pad("0xabcdef", { size: 20 })]) {
      for (const method of ["eth_getBalance", "eth_getTransactionCount", "eth_getCode"])
        await assertSameAnswer(method, address, block);
      for (const slot of ["0x0", pad("0x09")])
        await assertSameAnswer("eth_getStorageAt", address, slot, block);
    }
  }
});

test("returns anvil's logs for each form of filter", async () => {
  const [{ topics }] = await askAnvil("eth_getLogs", { blockHash });
  for (const filter of [
    {},
    { address: sample },
    { address: [RECIPIENT] },
    { address: [RECIPIENT, sample], topics: [topics[0]] },
    { topics: [null, topics[1], [pad("0x01"), pad("0x03")]] },
    { topics: [[], [], pad("0x02")] },
    { topics: [topics[1]] },
  ]) {
    await assertSameAnswer("eth_getLogs", { ...filter, fromBlock: "earliest" });
    await assertSameAnswer("eth_getLogs", { ...filter, blockHash });
  }
  assert.equal((await sendCall("eth_getLogs", { fromBlock: "0x1" })).length, 4);
});

test("suggests the median of the final priority fees", async () => {
  assert.equal(await sendCall("eth_maxPriorityFeePerGas"), toHex(1000));
  const { baseFeePerGas } = await sendCall("eth_getBlockByNumber", "latest");
  assert.equal(Number(await sendCall("eth_gasPrice")), Math.ceil(baseFeePerGas * 1.125) + 1000);
});

test("returns copies, so that a caller cannot change a cache", async () => {
  const receipt = await sendCall("eth_getTransactionReceipt", hashes[1]);
  receipt.logs[0].topics.pop();
  await assertSameAnswer("eth_getTransactionReceipt", hashes[1]);
});

test("refuses bad parameters, and what cannot be verified", async () => {
  const unknownHash = pad("0x01");
  for (const [reason, message, method, ...params] of [
    ["unsupported_method", /eth_feeHistory does not exist/, "eth_feeHistory"],
    ["unsupported_method", /does not exist/, "constructor"],
    ["invalid_params", /address is not 0x and 40/, "eth_getBalance", "0x12"],
    ["invalid_params", /block is not 0x/, "eth_getBalance", sample, "newest"],
    ["invalid_params", /either blockHash or/, "eth_getCode", sample, {}],
    ["invalid_params", /not valid RLP/, "eth_sendRawTransaction", "0x02f8"],
    ["invalid_params", /is above toBlock/, "eth_getLogs", { fromBlock: "0x2", toBlock: "0x1" }],
    ["invalid_params", /excludes/, "eth_getLogs", { blockHash, toBlock: "0x1" }],
    ["invalid_params", /chainId is 1, expected 31337/, "eth_call", { chainId: "0x1" }],
    ["unsupported_feature", /overrides/, "eth_call", {}, "latest", { [sample]: {} }],
    ["unsupported_feature", /call.feeToken/, "eth_call", { feeToken: sample }],
    ["not_final", /pending/, "eth_getBalance", sample, "pending"],
    ["not_final", /block 9 is not final/, "eth_getBlockByNumber", "0x9"],
    ["not_final", /block 9/, "eth_getLogs", { fromBlock: "0x1", toBlock: "0x9" }],
    ["not_final", /block 9/, "eth_getLogs", { fromBlock: "0x9" }],
    ["not_final", /block 9999/, "eth_getLogs", { fromBlock: "0x0", toBlock: toHex(9999) }],
    ["limit_exceeded", /10001 blocks/, "eth_getLogs", { fromBlock: "0x0", toBlock: toHex(10_000) }],
    ["block_unavailable", /lacks block/, "eth_getBlockByHash", unknownHash],
    ["transaction_unknown", /cannot be proved/, "eth_getTransactionReceipt", unknownHash],
    ["transaction_unknown", /cannot be proved/, "eth_getTransactionByHash", unknownHash],
  ] as const)
    await assertRejects(sendCall(method, ...params), reason, message);
  for (const options of [{ rpcUrl: "ws://a" }, { chainId: 1.5 }, { osakaTime: Number.NaN }])
    assert.throws(() => createProvider(options), { reason: "invalid_params" });
});

test("names pruned state and history, whatever node reports it", async () => {
  let failure: [method: string, answer: object];
  const rpcUrl = await startRpcServer((call) =>
    call.method === failure[0] ? failure[1] : forwardCall(call),
  );
  const provider = createProvider({ rpcUrl });
  for (const message of [
    "missing trie node 5c1f (path ) state 0x5c1f is not available",
    "historical state 5c1f is not available",
    "distance to target block exceeds maximum proof window",
    "World state unavailable",
  ]) {
    failure = ["eth_getProof", { error: { code: -32000, message } }];
    const balance = provider.sendCall("eth_getBalance", sample, "0x1");
    await assertRejects(balance, "state_unavailable", /block 1 is pruned or outside/);
  }
  failure = ["eth_getProof", { error: { code: -32601 } }];
  await assertRejects(provider.sendCall("eth_getCode", sample), "rpc_method_missing", /getProof/);
  for (const answer of [{ result: null }, { error: { message: "pruned history unavailable" } }]) {
    failure = ["eth_getBlockReceipts", answer];
    const logs = provider.sendCall("eth_getLogs", { blockHash });
    await assertRejects(logs, "block_unavailable", /pruned/);
  }
  failure = ["eth_getBlockReceipts", { error: { code: -32601 } }];
  assert.deepEqual(
    await provider.sendCall("eth_getBlockReceipts", number),
    await sendCall("eth_getBlockReceipts", number),
  );
});

test("sends the URL's credentials, and reports a silent server without them", async (context) => {
  const authorizations: unknown[] = [];
  const url = await startServer(context, (_url, { req }) =>
    authorizations.push(req.headers.authorization),
  );
  const rpcUrl = `${url.replace("//", "//user:p%40ss@")}/key`;
  const balance = createProvider({ rpcUrl, rpcTimeoutMs: 500 }).sendCall("eth_getBalance", sample);
  await assertRejects(balance, "rpc_failed", /^[^@/]*no answer within rpcTimeoutMs 500$/);
  assert.deepEqual(authorizations, [`Basic ${btoa("user:p@ss")}`]);
});

test("reports certificates of another chain", async () => {
  const provider = createProvider({ anchor: { ...chain.anchor, chain_id: "eip155:5" } });
  await assertRejects(provider.sendCall("eth_blockNumber"), "certificate_unavailable");
  assert.equal(await provider.sendCall("eth_chainId"), "0x5");
});

test("waits for a server that lags, and for a block in its proof window", async () => {
  let missCount = 0;
  const rpcUrl = await startRpcServer(async (call) => {
    if (call.method === "eth_getBlockByHash" && ++missCount < 3) return { result: null };
    if (call.method !== "eth_getProof" || call.params[2] === (await askAnvil("eth_blockNumber")))
      return forwardCall(call);
    await chain.finalizeBlocks(0);
    return { error: { message: "distance to target block exceeds maximum proof window" } };
  });
  await chain.mineBlocks();
  const provider = createProvider({ rpcUrl, retryTimeoutMs: 60_000 });
  assert.equal(await provider.sendCall("eth_getBalance", RECIPIENT), "0x5");
});

test("refuses a block until it is final, and for good once another is", async () => {
  const snapshot = await askAnvil("evm_snapshot");
  await askAnvil("anvil_setNextBlockBaseFeePerGas", toHex(parseGwei("2")));
  await chain.mineBlocks();
  const orphan = await askAnvil("eth_getBlockByNumber", "latest", false);
  await assertRejects(sendCall("eth_getBlockByHash", orphan.hash), "not_final");
  await askAnvil("evm_revert", snapshot);
  await askAnvil("anvil_setNextBlockBaseFeePerGas", toHex(parseGwei("1")));
  await chain.finalizeBlocks();
  const rpcUrl = await startRpcServer((call) =>
    call.params[0] === orphan.hash ? { result: orphan } : forwardCall(call),
  );
  const block = createProvider({ rpcUrl }).sendCall("eth_getBlockByHash", orphan.hash);
  await assertRejects(block, "not_canonical");
});

test("proves logs to OpenZeppelin's libraries, in blocks of 1, 7 and 140 transactions", async () => {
  const verifier = compileContract("LogVerifier", "cancun");
  const storeValue = (key: number) =>
    chain.sendTransaction({
      to: sample,
      data: encodeSampleCall("storeValues", key, 1),
      gas: 99_000n,
    });
  const [single, many] = [await storeValue(10), [] as Hex[]];
  await chain.finalizeBlocks();
  for (const key of listIntegers(11, 140)) many.push(await storeValue(key));
  await chain.finalizeBlocks();
  await assertSameAnswer("eth_getBlockReceipts", "latest");
  const indices = [0, 1, 16, 127, 128, 139];
  for (const hash of [single, hashes[1], hashes[3], ...indices.map((index) => many[index])]) {
    const log = (await askAnvil("eth_getTransactionReceipt", hash)).logs.at(-1);
    const proof = await proveLog(hash as Hex, Number(log.logIndex));
    assert.deepEqual(proof.log, log);
    assert.equal(proof.certificate.slice(60, 124), log.blockHash.slice(2));
    const result = await chain.anvil.client.readContract({
      abi: verifier.abi,
      code: verifier.bytecode,
      functionName: "readLog",
      args: [proof.header, proof.transactionIndex, proof.receiptProof, proof.receiptLogIndex],
    });
    assert.deepEqual(result, [log.blockHash, getAddress(sample), log.data]);
  }
  await assertRejects(proveLog(hashes[3] as Hex, 1), "invalid_params", /has the logs 2 to 3/);
  await assertRejects(proveLog(hashes[0] as Hex, 0), "invalid_params", /has no logs/);
  await assertRejects(proveLog(await storeValue(1), 0), "not_final");
});

test("finds no chain id without a recent transaction, unless it is pinned", async () => {
  await chain.finalizeBlocks(1025);
  await assertRejects(createProvider().sendCall("eth_chainId"), "chain_id_unknown", /set chainId/);
  const provider = createProvider({ chainId: CHAIN_ID });
  assert.equal(await provider.sendCall("eth_chainId"), numberToHex(CHAIN_ID));
  await assertRejects(provider.sendCall("eth_getBalance", sample, "0x1"), "state_unavailable");
});
