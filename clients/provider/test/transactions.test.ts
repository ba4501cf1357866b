/** Sending, proofs of absence, pending nonces and deposits. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { MerklePatriciaTrie } from "@ethereumjs/mpt";
import {
  type Hex,
  hexToBytes,
  keccak256,
  pad,
  parseGwei,
  parseTransaction,
  serializeTransaction,
  toHex,
} from "viem";
import { createFileScope } from "../../test-support/helpers.ts";
import { parseHeader } from "../src/header.ts";
import {
  assertRejects,
  createBlobFields,
  encodeSampleCall,
  RECIPIENT,
  SENDER,
  startCertifiedChain,
} from "./certified-chain.ts";

const chain = await startCertifiedChain(createFileScope());
const { askAnvil, createProvider, finalizeBlocks, signTransaction } = chain;
const { sendCall, waitForFinalReceipt } = createProvider();
const getPendingNonce = async () =>
  Number(await sendCall("eth_getTransactionCount", SENDER.address, "pending"));
const sendTransaction = async (fields: object): Promise<Hex> =>
  sendCall("eth_sendRawTransaction", await signTransaction(fields));

test("credits a deposit only once its block is final", async () => {
  const hash = await sendTransaction({ to: RECIPIENT, value: 77n });
  await chain.mineBlocks();
  assert.equal((await askAnvil("eth_getTransactionReceipt", hash)).status, "0x1");
  assert.equal(await sendCall("eth_getTransactionReceipt", hash), null);
  assert.equal((await sendCall("eth_getTransactionByHash", hash)).blockNumber, null);
  assert.equal(await sendCall("eth_getBalance", RECIPIENT), "0x0");
  await assertRejects(waitForFinalReceipt(hash, { timeoutMs: 300 }), "timeout");
  const wait = createProvider().waitForFinalReceipt(hash);
  await finalizeBlocks(0);
  const { status, transaction } = await wait;
  assert.deepEqual([status, transaction.to, transaction.value], ["0x1", RECIPIENT, toHex(77)]);
});

test("credits no transaction that reverts or is replaced", async () => {
  const reverted = await sendTransaction({
    to: chain.sample,
    data: encodeSampleCall("refuseCall", 1),
  });
  const nonce = await getPendingNonce();
  const replaced = await sendTransaction({ to: RECIPIENT });
  const replacement = await chain.sendTransaction({
    to: RECIPIENT,
    nonce,
    gasPrice: parseGwei("200"),
  });
  await finalizeBlocks(3);
  await assertRejects(waitForFinalReceipt(reverted), "transaction_reverted");
  await assertRejects(
    waitForFinalReceipt(replaced),
    "transaction_replaced",
    new RegExp(replacement),
  );
  assert.equal(await sendCall("eth_getTransactionReceipt", replaced), null);
  assert.equal(await sendCall("eth_getTransactionByHash", replaced), null);
});

test("ends a wait when its signal aborts", async () => {
  const signal = AbortSignal.timeout(50);
  await assert.rejects(waitForFinalReceipt(pad("0x01"), { signal }), { name: "TimeoutError" });
});

test("finds its own transaction although the server hides it and reports another hash", async () => {
  const rpcUrl = await chain.startRpcServer(async (call) => {
    const answer = await chain.forwardCall(call);
    if (call.method === "eth_sendRawTransaction") return { result: pad("0x01") };
    return call.method === "eth_getTransactionByHash" ? { result: null } : answer;
  });
  const provider = createProvider({ rpcUrl });
  const raw = await signTransaction({ to: RECIPIENT });
  assert.equal(await provider.sendCall("eth_sendRawTransaction", raw), keccak256(raw));
  assert.equal(await provider.sendCall("eth_getTransactionReceipt", keccak256(raw)), null);
  const number = await finalizeBlocks();
  await finalizeBlocks(7);
  assert.equal((await provider.waitForFinalReceipt(keccak256(raw))).blockNumber, number);
  await assertRejects(sendCall("eth_sendRawTransaction", raw), "transaction_rejected", /too low/);
});

test("counts its own transactions in the pending nonce, and refuses if the pool differs", async () => {
  const nonce = await getPendingNonce();
  await sendTransaction({ to: RECIPIENT });
  const raw = await signTransaction({ to: RECIPIENT });
  await sendCall("eth_sendRawTransaction", raw);
  assert.equal(await getPendingNonce(), nonce + 2);
  await askAnvil("anvil_dropTransaction", keccak256(raw));
  await assertRejects(getPendingNonce(), "nonce_unknown", /dropped/);
  await sendCall("eth_sendRawTransaction", raw);
  await chain.sendTransaction({ to: RECIPIENT });
  await assertRejects(getPendingNonce(), "nonce_unknown", /sent elsewhere/);
  await finalizeBlocks();
  assert.equal(await getPendingNonce(), nonce + 3);
});

test("verifies a blob transaction, whose blobs are in neither its hash nor the trie", async () => {
  const raw = await signTransaction({ to: RECIPIENT, ...createBlobFields() });
  const hash = await sendCall("eth_sendRawTransaction", raw);
  const block = await askAnvil("eth_getBlockByNumber", await finalizeBlocks(), true);
  assert.equal(hash, block.transactions[0].hash);
  // anvil 1.7.1 violates EIP-4844: its trie has the blobs. So the test corrects the header.
  await assertRejects(waitForFinalReceipt(hash), "verification_failed", /transactionsRoot/);
  const trie = new MerklePatriciaTrie();
  const transaction = serializeTransaction({ ...parseTransaction(raw), sidecars: false } as never);
  await trie.put(Uint8Array.of(0x80), hexToBytes(transaction));
  const transactionsRoot = toHex(trie.root());
  const blockHash = parseHeader({ ...block, transactionsRoot }).hash;
  chain.replaceCertificate(block, blockHash);
  const rpcUrl = await chain.startRpcServer(async (call) => {
    const anvilCall = JSON.parse(JSON.stringify(call).replace(blockHash, block.hash));
    const answer = JSON.stringify(await chain.forwardCall(anvilCall));
    return JSON.parse(answer.replace(block.transactionsRoot, transactionsRoot));
  });
  const receipt = await createProvider({ rpcUrl }).waitForFinalReceipt(hash);
  assert.equal(receipt.blobGasUsed, toHex(131_072));
  const {
    blobs: _blobs,
    commitments: _commitments,
    proofs: _proofs,
    ...expected
  } = block.transactions[0];
  assert.deepEqual(receipt.transaction, { ...expected, blockHash });
});

test("proves a replacement that is older than the blocks that it reads", async (context) => {
  const chain = await startCertifiedChain(context, { "prune-history": 1000 });
  const { sendCall, waitForFinalReceipt } = chain.createProvider();
  await chain.mineBlocks(20);
  const replaced = await sendCall(
    "eth_sendRawTransaction",
    await chain.signTransaction({ to: RECIPIENT }),
  );
  const replacement = await chain.sendTransaction({
    to: RECIPIENT,
    nonce: 1,
    gasPrice: parseGwei("200"),
  });
  await chain.finalizeBlocks(300);
  assert.equal(await sendCall("eth_getTransactionReceipt", replaced), null);
  await assertRejects(
    waitForFinalReceipt(replaced),
    "transaction_replaced",
    new RegExp(replacement),
  );
});
