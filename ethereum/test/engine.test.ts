/** One EthereumJS node, taken through consecutive stages. The test decides which block is certified. */
import assert from "node:assert/strict";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { SignJWT } from "jose";
import { type Hash, zeroHash } from "viem";
import { createFileScope } from "../../clients/test-support/helpers.ts";
import type { ForkChoice } from "../src/engine/engine-client.ts";
import { type CertificateSource, Finalizer } from "../src/engine/finalizer.ts";
import { EngineProxy } from "../src/engine/proxy.ts";
import { Service } from "../src/service.ts";
import { ConsensusClient, startEngineNode } from "../test-support/engine-node.ts";
import { type Options, ServiceProcess, writeTemporaryFile } from "../test-support/service.ts";

const scope = createFileScope();
const node = await startEngineNode(scope);
/** By height, the chain that the certificates follow. */
const hashes: Hash[] = [node.genesisHash];
let certifiedHeight = 0;
const getBlock = (height: number) =>
  height > 0 ? { height, block_hash: getHash(height).slice(2) } : undefined;
const certificates: CertificateSource = {
  findHighest: async (maxHeight) => getBlock(Math.min(certifiedHeight, maxHeight)),
};
const finalizer = new Finalizer(node.engine, certificates, true);
const service = new Service("test");
service.logger.level = "silent";
const server = await new EngineProxy(node.engine, finalizer, service).startListening({
  host: "127.0.0.1",
  port: 0,
});
scope.after(() => server.close().closeAllConnections());
const proxyUrl = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
const producer = new ConsensusClient(proxyUrl, node.secret);
const directProducer = new ConsensusClient(node.engineUrl, node.secret);

function getHash(height: number): Hash {
  return hashes.at(height) as Hash;
}

async function extendChain(count: number, client = producer): Promise<void> {
  hashes.push(...(await client.produceBlocks(getHash(-1), count)));
}

async function assertTags(latest: Hash, safe: Hash, finalized: Hash): Promise<void> {
  const tags = ["latest", "safe", "finalized"] as const;
  assert.deepEqual(await Promise.all(tags.map(node.getTagHash)), [latest, safe, finalized]);
}

test("finalizes the certified block, and keeps the head and a higher safe block", async () => {
  await extendChain(5);
  certifiedHeight = 2;
  assert.equal((await finalizer.advanceFinality()).finalizedHeight, 2);
  await assertTags(getHash(5), getHash(2), getHash(2));
  await producer.setHead(getHash(5), { safeBlockHash: getHash(4) });
  certifiedHeight = 3;
  await finalizer.advanceFinality();
  await assertTags(getHash(5), getHash(4), getHash(3));
});

test("replaces the consensus client's finalized block, and lowers none for an older certificate", async () => {
  await producer.setHead(getHash(5), { safeBlockHash: getHash(1), finalizedBlockHash: getHash(5) });
  await assertTags(getHash(5), getHash(3), getHash(3));
  certifiedHeight = 1;
  await finalizer.advanceFinality();
  await producer.setHead(getHash(5));
  await assertTags(getHash(5), getHash(3), getHash(3));
});

test("passes on a reorganization above the certificate, and none below it", async () => {
  const [sibling, unseen] = [
    await producer.buildBlock(getHash(3)),
    await producer.buildBlock(getHash(3)),
  ];
  await producer.setHead(sibling.blockHash);
  await assertTags(sibling.blockHash, getHash(3), getHash(3));
  await producer.setHead(getHash(5));
  certifiedHeight = 4;
  const refusal = { code: -38002, message: /height 4/ };
  await assert.rejects(producer.setHead(unseen.blockHash), refusal);
  await finalizer.advanceFinality();
  await assert.rejects(producer.setHead(sibling.blockHash), refusal);
  assert.equal(Object(await producer.setHead(getHash(2))).payloadStatus.status, "VALID");
  await assertTags(getHash(5), getHash(4), getHash(4));
});

test("finalizes nothing while the head is on another branch, and recovers once it returns", async () => {
  const sibling = await producer.buildBlock(getHash(4));
  await producer.setHead(sibling.blockHash);
  certifiedHeight = 5;
  await assert.rejects(finalizer.advanceFinality(), { code: "chain_diverged" });
  await assertTags(sibling.blockHash, getHash(4), getHash(4));
  await producer.setHead(getHash(5));
  await assertTags(getHash(5), getHash(5), getHash(5));
});

test("finalizes the head of a node that is behind the certificates, without moving it", async () => {
  await extendChain(1);
  hashes.push((await producer.buildBlock(getHash(6))).blockHash);
  certifiedHeight = 7;
  assert.equal((await finalizer.advanceFinality()).finalizedHeight, 6);
  await assertTags(getHash(6), getHash(6), getHash(6));
  await producer.setHead(getHash(7));
  await assertTags(getHash(7), getHash(7), getHash(7));
});

test("does not undo a head that the consensus client sets just before its own update", async (context) => {
  await extendChain(2);
  const { blockHash } = await producer.buildBlock(getHash(9));
  hashes.push(blockHash);
  certifiedHeight = 8;
  const updateForkChoice = node.engine.updateForkChoice.bind(node.engine);
  let concurrentUpdate: Promise<unknown> | undefined;
  context.mock.method(node.engine, "updateForkChoice", async (choice: ForkChoice) => {
    concurrentUpdate = producer.setHead(blockHash);
    // Without the lock, that update ends first.
    await Promise.race([concurrentUpdate, setTimeout(1000)]);
    await updateForkChoice(choice);
  });
  await finalizer.advanceFinality();
  assert.ok(concurrentUpdate);
  await concurrentUpdate;
  await assertTags(blockHash, getHash(8), getHash(8));
});

test("sends nothing to a node whose consensus client bypasses the proxy, unless it has none", async () => {
  await extendChain(1, directProducer);
  certifiedHeight = 9;
  await assert.rejects(finalizer.advanceFinality(), { code: "engine_bypassed" });
  // The consensus client's zero hashes have reset the tags.
  await assertTags(getHash(11), getHash(0), getHash(0));
  await new Finalizer(node.engine, certificates, false).advanceFinality();
  await assertTags(getHash(11), getHash(9), getHash(9));
});

test("does not cancel the synchronization to a head that the node lacks", async () => {
  const { payloadStatus } = await producer.setHead(`0x${"ab".repeat(32)}`);
  assert.equal(Object(payloadStatus).status, "SYNCING");
  certifiedHeight = 10;
  assert.equal((await finalizer.advanceFinality()).finalizedHeight, 9);
});

test("forwards no request without a fresh token, and no update that it cannot check", async () => {
  const sendRequest = async (body: string, secret: Uint8Array = node.secret, age = "0s") => {
    const token = await new SignJWT()
      .setProtectedHeader({ alg: "HS256" })
      .setIssuedAt(age)
      .sign(secret);
    return fetch(proxyUrl, { method: "POST", headers: { authorization: `Bearer ${token}` }, body });
  };
  const call = { jsonrpc: "2.0", id: 1, method: "eth_chainId", params: [] };
  const body = JSON.stringify(call);
  assert.equal((await (await sendRequest(body, node.secret, "-30s")).json()).result, "0x309");
  assert.equal((await fetch(proxyUrl, { method: "POST", body })).status, 401);
  assert.equal((await sendRequest(body, new Uint8Array(32))).status, 401);
  for (const age of ["-90s", "90s"])
    assert.equal((await sendRequest(body, node.secret, age)).status, 401);

  const choice = {
    headBlockHash: getHash(1),
    safeBlockHash: zeroHash,
    finalizedBlockHash: zeroHash,
  };
  const update = { ...call, method: "engine_forkchoiceUpdatedV2", params: [choice] };
  for (const invalid of [[call, update], { ...update, params: [{}] }, { ...update, params: 1 }]) {
    const { error } = await (await sendRequest(JSON.stringify(invalid))).json();
    assert.equal(error.code, -32600);
  }
  await sendRequest(JSON.stringify(update).replace("engine_", "\\u0065ngine_"));
  assert.equal(await node.getTagHash("latest"), getHash(11));
});

test("refuses Engine API options that cannot work, and quotes no secret", async (context) => {
  const engine = { "engine-url": node.engineUrl, "jwt-secret-file": node.secretFile };
  const cases: [Options, RegExp][] = [
    [{ "engine-url": node.engineUrl }, /requires --jwt-secret-file/],
    [{ "jwt-secret-file": node.secretFile }, /require --engine-url/],
    [{ ...engine, confirmations: "finalized" }, /cannot wait for it/],
    [{ ...engine, "jwt-secret-file": writeTemporaryFile(context, "hunter2") }, /64 hex digits/],
  ];
  for (const [options, expected] of cases) {
    const adapter = new ServiceProcess(context, "adapter", {
      "rpc-url": node.rpcUrl,
      confirmations: 0,
      "chain-token-file": writeTemporaryFile(context, "0123456789abcdef"),
      ...options,
    });
    assert.equal(await adapter.waitForExitCode(), 2);
    assert.match(adapter.output, expected);
    assert.doesNotMatch(adapter.output, /hunter/);
  }
});
