/** The Engine API proxy before a mock node that applies every update, so that each wrong one shows. */
import assert from "node:assert/strict";
import { open } from "node:fs/promises";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { decodeJwt } from "jose";
import type { PelagicClient } from "pelagic-client";
import { type Hash, numberToHex, zeroHash } from "viem";
import { createTemporaryDirectory, waitUntil } from "../../clients/test-support/helpers.ts";
import { sendJson, startServer } from "../../clients/test-support/mock-server.ts";
import { listIntegers } from "../../clients/test-support/test-chain.ts";
import { Endpoint } from "../src/endpoint.ts";
import { CertifiedBlocks } from "../src/engine/certified-blocks.ts";
import { ENGINE_TIMEOUT_MS, EngineClient, type ForkChoice } from "../src/engine/engine-client.ts";
import { Finalizer } from "../src/engine/finalizer.ts";
import { EngineProxy } from "../src/engine/proxy.ts";
import { TOKEN_LIFETIME_MS } from "../src/engine/update-channel.ts";
import { UpdateFile } from "../src/engine/update-file.ts";
import { Service } from "../src/service.ts";
import { ConsensusClient } from "../test-support/engine-node.ts";
import { createFalseReply, FALSIFICATION_COUNT } from "../test-support/false-replies.ts";
import { computeBlockHash } from "../test-support/mock-chain.ts";
import {
  type Behavior,
  createErrorReply,
  FAULTS,
  forwardRequest,
  type Provider,
  type RpcRequest,
  startProvider,
} from "../test-support/provider.ts";
import { writeTemporaryFile } from "../test-support/service.ts";

const SECRET = new Uint8Array(32);
const getHash = (height: number, forkHeight = 0): Hash =>
  `0x${computeBlockHash(height, forkHeight)}`;
const isUpdate = ({ method }: RpcRequest): boolean => method.startsWith("engine_forkchoiceUpdated");

function createHeader(hash: string) {
  const [forkHeight, height] = [Number(hash.slice(2, 34)), Number(hash.slice(34))];
  const number = numberToHex(height);
  return {
    number,
    timestamp: number,
    hash,
    parentHash: getHash(Math.max(height - 1, 0), forkHeight),
  };
}

/** The certificates reach `certifiedHeight` of fork 0, and those below it come from a relay. */
async function createFixture(context: TestContext, certifiedHeight: number) {
  const node = {
    tags: { latest: getHash(0) } as Record<string, Hash>,
    updates: [] as ForkChoice[],
    maxHeight: Infinity,
  };
  const answerRequest = (request: RpcRequest): unknown => {
    const [target] = request.params ?? [];
    if (isUpdate(request)) {
      const choice = target as ForkChoice;
      node.updates.push(choice);
      node.tags = {
        latest: choice.headBlockHash,
        safe: choice.safeBlockHash,
        finalized: choice.finalizedBlockHash,
      };
      return { payloadStatus: { status: "VALID" } };
    }
    if (request.method.startsWith("engine_newPayload")) return { status: "SYNCING" };
    const text = String(target);
    const hash = !text.startsWith("0x")
      ? node.tags[text]
      : text.length === 66
        ? text
        : getHash(Number(text));
    // Fork 0's genesis block has the zero hash, which also stands for no tag.
    const header = hash && (hash !== zeroHash || text === "latest") ? createHeader(hash) : null;
    return header && Number(header.number) <= node.maxHeight ? header : null;
  };
  const nodeUrl = await startServer(context, async (_url, response) => {
    const request = (await json(response.req)) as RpcRequest;
    sendJson(response, { jsonrpc: "2.0", id: request.id, result: answerRequest(request) });
  });
  const provider = await startProvider(context, nodeUrl);
  const createCertificate = (height: number) => ({
    height: BigInt(height),
    blockHash: computeBlockHash(height),
  });
  const relay = {
    anchor: { firstHeight: 1n },
    getHighWaterMark: () => undefined,
    getCertificate: async (height: number) => createCertificate(height),
    async *watch() {
      yield createCertificate(certifiedHeight);
      await new Promise(() => {});
    },
  };
  const certificates = new CertifiedBlocks(async () => relay as unknown as PelagicClient);
  await certificates.ensureFollowing();
  await waitUntil("a certificate", () => certificates.getNewest());
  const [stateDirectory, warnings] = [createTemporaryDirectory(context), [] as string[]];
  const startProxy = async (directory = stateDirectory) => {
    const file = new UpdateFile(
      () => join(directory, "update.json"),
      (message) => warnings.push(message),
    );
    const engine = new EngineClient(new Endpoint(provider.url), SECRET, file);
    const finalizer = new Finalizer(engine, certificates, true);
    const service = new Service("test");
    service.logger.level = "silent";
    const server = await new EngineProxy(engine, finalizer, service).startListening({
      host: "127.0.0.1",
      port: 0,
    });
    context.after(() => server.close().closeAllConnections());
    const client = new ConsensusClient(
      `http://127.0.0.1:${(server.address() as AddressInfo).port}`,
      SECRET,
    );
    return { engine, finalizer, client };
  };
  return { node, provider, relay, certificates, warnings, startProxy, ...(await startProxy()) };
}

/** Answers the next update with `fault`. The result passes that update on to the node. */
function withholdUpdate(provider: Provider, fault: Behavior): () => Promise<unknown> {
  let deliverUpdate: () => Promise<unknown> = assert.fail;
  provider.behavior = (exchange) => {
    if (!isUpdate(exchange.request)) return forwardRequest(exchange);
    [provider.behavior, deliverUpdate] = [forwardRequest, exchange.callBackend];
    return fault(exchange);
  };
  return () => deliverUpdate();
}

const breakConnection: Behavior = ({ response }) => response.destroy();

test("checks and finalizes each head of a node that lags, without a request per update", async (context) => {
  const { node, relay, client } = await createFixture(context, 100);
  const getCertificate = context.mock.method(relay, "getCertificate");
  for (const height of listIntegers(1, 3)) {
    await client.setHead(getHash(height));
    assert.equal(node.tags.finalized, getHash(height));
  }
  await assert.rejects(client.setHead(getHash(4, 4)), { code: -38002 });
  assert.equal(node.tags.latest, getHash(3));
  const heights = getCertificate.mock.calls.map(({ arguments: [height] }) => height);
  assert.ok(heights.includes(10));
  assert.equal(new Set(heights).size, heights.length);
});

test("passes on no head of a certified height while a relay does not answer", async (context) => {
  const { node, relay, finalizer, client } = await createFixture(context, 100);
  await client.setHead(getHash(3));
  relay.getCertificate = () => new Promise(() => {});
  const { payloadStatus } = await client.setHead(getHash(9, 5));
  assert.equal(Object(payloadStatus).status, "SYNCING");
  assert.deepEqual([node.tags.latest, node.tags.finalized], [getHash(3), getHash(3)]);
  node.tags.latest = getHash(9);
  await assert.rejects(finalizer.advanceFinality(), { code: "no_certificates" });
  // The newest certificate needs no relay.
  await client.setHead(getHash(101));
  assert.deepEqual([node.tags.latest, node.tags.finalized], [getHash(101), getHash(100)]);
});

test("names a certified block to a node that synchronizes, and refuses a contradicting target", async (context) => {
  const { node, client } = await createFixture(context, 50);
  node.maxHeight = 0;
  const announceBlock = async (blockHash: Hash): Promise<Hash> => {
    const { number: blockNumber, timestamp, parentHash } = createHeader(blockHash);
    const payload = { blockHash, blockNumber, timestamp, parentHash };
    await assert.rejects(client.importBlock(payload), { actual: "SYNCING" });
    return blockHash;
  };
  await assert.rejects(client.setHead(await announceBlock(getHash(40, 30))), { code: -38002 });
  await client.setHead(await announceBlock(getHash(60)));
  assert.equal(node.tags.finalized, getHash(50));
});

for (const [name, behavior, isAbsence] of [
  ["a timeout", createErrorReply(-32002, "request timed out"), false],
  ["an internal error", createErrorReply(-32603, "internal error"), false],
  ["null", FAULTS.nullResult, true],
  ["Geth's error", createErrorReply(-32000, "finalized block not found"), true],
  ["the specification's error", createErrorReply(-39001, "no such tag"), true],
] as const) {
  test(`takes ${name} for ${isAbsence ? "a missing tag" : "a failure"}`, async (context) => {
    const { node, provider, client } = await createFixture(context, 8);
    provider.behavior = (exchange) =>
      (exchange.request.params?.[0] === "finalized" ? behavior : forwardRequest)(exchange);
    await client.setHead(getHash(4)).catch(({ code }) => assert.equal(code, -32603));
    assert.equal(node.updates.length, Number(isAbsence));
  });
}

test("reports a tag that a bypassing client has set above or against the certificates", async (context) => {
  const { node, finalizer, client } = await createFixture(context, 6);
  node.tags = { latest: getHash(8), finalized: getHash(8) };
  await assert.rejects(finalizer.advanceFinality(), { code: "engine_bypassed" });
  node.tags = { latest: getHash(8, 5), finalized: getHash(8, 5) };
  await assert.rejects(finalizer.advanceFinality(), { code: "chain_diverged" });
  await assert.rejects(client.setHead(getHash(9, 5)), { code: -38002 });
});

test("passes on the heads that a node replays after a crash left its tag above its head", async (context) => {
  const { node, client } = await createFixture(context, 8);
  node.tags = { latest: getHash(3), finalized: getHash(8) };
  await client.setHead(getHash(4));
  assert.deepEqual([node.tags.latest, node.tags.finalized], [getHash(4), getHash(4)]);
});

test("lets no update overtake one that the node applies after the timeout", async (context) => {
  const { node, provider, finalizer, client } = await createFixture(context, 3);
  await client.setHead(getHash(4));
  let isStalled = true;
  provider.behavior = async (exchange) => {
    if (!isUpdate(exchange.request)) return forwardRequest(exchange);
    provider.behavior = forwardRequest;
    await waitUntil("the end of the stall", () => !isStalled);
    return forwardRequest(exchange);
  };
  const lateUpdate = client.setHead(getHash(5)).catch(() => undefined);
  await waitUntil("the first update", () => provider.behavior === forwardRequest);
  const nextUpdate = client.setHead(getHash(6));
  const outcome = await finalizer.advanceFinality().catch(({ code }) => code);
  // If the timeout releases the lock, the next update ends first.
  await Promise.race([nextUpdate, setTimeout(500)]);
  isStalled = false;
  await Promise.all([lateUpdate, nextUpdate]);
  await waitUntil("three updates", () => node.updates.length === 3);
  assert.deepEqual([node.tags.latest, outcome], [getHash(6), "engine_failed"]);
});

for (const [name, fault] of [
  ["a broken connection", breakConnection],
  ["an HTTP proxy's 502", FAULTS.htmlWithStatus502],
  ["Geth's timeout", createErrorReply(-32002, "request timed out")],
] as const) {
  test(`lets no update overtake one that the node applies after ${name}`, async (context) => {
    const { node, provider, client } = await createFixture(context, 8);
    await client.setHead(getHash(4));
    const deliverUpdate = withholdUpdate(provider, fault);
    await assert.rejects(client.setHead(getHash(5)));
    await client.setHead(getHash(6)).catch(({ message }) => assert.match(message, /still apply/));
    await deliverUpdate();
    await client.setHead(getHash(7));
    const heads = node.updates.map(({ headBlockHash }) => headBlockHash);
    assert.deepEqual(
      heads,
      [4, 5, 5, 7].map((height) => getHash(height)),
    );
  });
}

test("lets no update overtake an own one whose connection has broken", async (context) => {
  const { node, provider, finalizer, client } = await createFixture(context, 3);
  await client.setHead(getHash(4));
  node.tags.finalized = getHash(2);
  withholdUpdate(provider, breakConnection);
  await assert.rejects(finalizer.advanceFinality(), { code: "engine_failed" });
  await assert.rejects(client.setHead(getHash(5)), /still apply/);
  assert.equal(node.updates.length, 1);
});

test("continues once the token of a lost update has expired", async (context) => {
  const { node, provider, client } = await createFixture(context, 3);
  await client.setHead(getHash(4));
  // The node already has this fork choice, so its state does not show the update's arrival.
  withholdUpdate(provider, breakConnection);
  await assert.rejects(client.setHead(getHash(4)));
  await assert.rejects(client.setHead(getHash(5)), /still apply/);
  const getTime = performance.now.bind(performance);
  context.mock.method(performance, "now", () => getTime() + TOKEN_LIFETIME_MS);
  await client.setHead(getHash(5));
  assert.equal(node.tags.latest, getHash(5));
});

test("continues at once after the restart of a node that has lost an update", async (context) => {
  const { node, provider, engine, client } = await createFixture(context, 3);
  await client.setHead(getHash(4));
  withholdUpdate(provider, breakConnection);
  await assert.rejects(client.setHead(getHash(5)));
  const refusal = Object.assign(new Error("connect"), { code: "ECONNREFUSED" });
  const { mock } = context.mock.method(engine, "sendRequest", () => Promise.reject(refusal));
  await assert.rejects(client.setHead(getHash(6)));
  mock.restore();
  await client.setHead(getHash(6));
  assert.equal(node.tags.latest, getHash(6));
});

test("continues at once if only another call has seen the node's restart", async (context) => {
  const { node, provider, client } = await createFixture(context, 3);
  await client.setHead(getHash(4));
  withholdUpdate(provider, breakConnection);
  await assert.rejects(client.setHead(getHash(5)));
  const { sendRequest } = Endpoint.prototype;
  const refusal = Object.assign(new Error("connect"), { code: "ECONNREFUSED" });
  const { mock } = context.mock.method(
    Endpoint.prototype,
    "sendRequest",
    function (this: Endpoint, target: string, init?: RequestInit) {
      const isNode = this.origin === new URL(provider.url).origin;
      return isNode ? Promise.reject(refusal) : sendRequest.call(this, target, init);
    },
  );
  await assert.rejects(client.importBlock({ blockHash: getHash(6) }), { message: "connect" });
  mock.restore();
  await client.setHead(getHash(6));
  assert.equal(node.tags.latest, getHash(6));
});

for (const [cause, lostHash, nodeHeight] of [
  ["contradicts a later certificate", getHash(5, 5), 4],
  ["is below the node's head", getHash(5), 7],
] as const) {
  test(`does not repeat a lost update whose head ${cause}`, async (context) => {
    const { node, provider, certificates, client } = await createFixture(context, 3);
    await client.setHead(getHash(4));
    withholdUpdate(provider, breakConnection);
    await assert.rejects(client.setHead(lostHash));
    node.tags.latest = getHash(nodeHeight);
    const newest = { height: 5, block_hash: computeBlockHash(5) };
    context.mock.method(certificates, "getNewest", () => newest);
    const getTime = performance.now.bind(performance);
    context.mock.method(performance, "now", () => getTime() + TOKEN_LIFETIME_MS);
    await client.setHead(getHash(8));
    assert.deepEqual(
      node.updates.map(({ headBlockHash }) => headBlockHash),
      [getHash(4), getHash(8)],
    );
  });
}

test("raises the tag after it has dropped a lost update that contradicts a certificate", async (context) => {
  const { node, provider, certificates, finalizer, client } = await createFixture(context, 3);
  await client.setHead(getHash(6));
  withholdUpdate(provider, breakConnection);
  await assert.rejects(client.setHead(getHash(7, 5)));
  const newest = { height: 5, block_hash: computeBlockHash(5) };
  context.mock.method(certificates, "getNewest", () => newest);
  const getTime = performance.now.bind(performance);
  context.mock.method(performance, "now", () => getTime() + TOKEN_LIFETIME_MS);
  await finalizer.advanceFinality();
  assert.deepEqual([node.tags.latest, node.tags.finalized], [getHash(6), getHash(5)]);
});

test("raises the tag after an update whose connection was refused", async (context) => {
  const { node, engine, certificates, finalizer, client } = await createFixture(context, 3);
  await client.setHead(getHash(6));
  const sendRequest = engine.sendRequest.bind(engine);
  const refusal = Object.assign(new Error("connect"), { code: "ECONNREFUSED" });
  const { mock } = context.mock.method(
    engine,
    "sendRequest",
    (...parameters: Parameters<typeof sendRequest>) =>
      String(parameters[0]).includes("forkchoiceUpdated")
        ? Promise.reject(refusal)
        : sendRequest(...parameters),
  );
  await assert.rejects(client.setHead(getHash(7)));
  mock.restore();
  const newest = { height: 5, block_hash: computeBlockHash(5) };
  context.mock.method(certificates, "getNewest", () => newest);
  await finalizer.advanceFinality();
  assert.deepEqual([node.tags.latest, node.tags.finalized], [getHash(6), getHash(5)]);
});

for (const [name, isErased] of [
  ["", false],
  [" if the restart erases the state directory", true],
] as const) {
  test(`lets no update overtake one of an earlier process${name}`, {
    todo: isErased && "expected to fail: an empty directory is taken for a first start",
  }, async (context) => {
    const { node, provider, client, startProxy } = await createFixture(context, 3);
    const deliverUpdate = withholdUpdate(provider, breakConnection);
    await assert.rejects(client.setHead(getHash(4)));
    const successor = await startProxy(isErased ? createTemporaryDirectory(context) : undefined);
    await successor.client.setHead(getHash(5)).catch(() => undefined);
    await deliverUpdate();
    const heads = node.updates.map(({ headBlockHash }) => headBlockHash);
    assert.deepEqual(heads, heads.toSorted());
  });
}

test("continues after a restart once the node shows the effect of an update in progress", async (context) => {
  const { node, provider, client, startProxy } = await createFixture(context, 3);
  await client.setHead(getHash(4));
  // The first process never learns the outcome, as if it were killed.
  const deliverUpdate = withholdUpdate(provider, () => undefined);
  client.setHead(getHash(5)).catch(() => undefined);
  await waitUntil("the update", () => provider.behavior === forwardRequest);
  const successor = await startProxy();
  await assert.rejects(successor.client.setHead(getHash(6)), /still apply/);
  await deliverUpdate();
  await successor.client.setHead(getHash(6));
  assert.deepEqual(
    node.updates.map(({ headBlockHash }) => headBlockHash),
    [4, 5, 6].map((height) => getHash(height)),
  );
});

test("lets no update overtake one that another process has sent since its start", async (context) => {
  const { node, provider, client, startProxy } = await createFixture(context, 3);
  const standby = await startProxy();
  await client.setHead(getHash(4));
  const deliverUpdate = withholdUpdate(provider, breakConnection);
  await assert.rejects(client.setHead(getHash(5)));
  await assert.rejects(standby.client.setHead(getHash(6)), /still apply/);
  await deliverUpdate();
  await standby.finalizer.advanceFinality().catch(() => undefined);
  // The standby has left the record to its writer.
  assert.ok((await startProxy()).engine.updates.hasUnansweredUpdate);
  await standby.client.setHead(getHash(6));
  assert.deepEqual(
    node.updates.map(({ headBlockHash }) => headBlockHash),
    [4, 5, 6].map((height) => getHash(height)),
  );
});

test("does not wait for an update to which another process has received the answer", async (context) => {
  const { node, provider, client, startProxy } = await createFixture(context, 3);
  const { behavior } = provider;
  const successor = new Promise<Awaited<ReturnType<typeof startProxy>>>((resolve) => {
    provider.behavior = async (exchange) => {
      if (isUpdate(exchange.request)) {
        provider.behavior = behavior;
        resolve(await startProxy());
      }
      return forwardRequest(exchange);
    };
  });
  await client.setHead(getHash(4));
  await (await successor).client.setHead(getHash(5));
  assert.equal(node.tags.latest, getHash(5));
});

test("lets no update overtake one of another process after it has sent an update itself", {
  todo: "expected to fail: a process reads the file only until its first update",
}, async (context) => {
  const { node, provider, client, startProxy } = await createFixture(context, 3);
  await client.setHead(getHash(4));
  const standby = await startProxy();
  const deliverUpdate = withholdUpdate(provider, breakConnection);
  await assert.rejects(standby.client.setHead(getHash(5)));
  await client.setHead(getHash(6)).catch(() => undefined);
  await deliverUpdate();
  const heads = node.updates.map(({ headBlockHash }) => headBlockHash);
  assert.deepEqual(heads, heads.toSorted());
});

test("lets no update overtake one of an earlier process if another node shares the file", {
  todo: "expected to fail: the process of the other node erases the record",
}, async (context) => {
  const directory = createTemporaryDirectory(context);
  const { node, provider, startProxy } = await createFixture(context, 3);
  // Nodes with one secret and origin have one file name.
  const otherProxy = await (await createFixture(context, 3)).startProxy(directory);
  await otherProxy.client.setHead(getHash(4));
  const deliverUpdate = withholdUpdate(provider, breakConnection);
  await assert.rejects((await startProxy(directory)).client.setHead(getHash(4)));
  await otherProxy.client.setHead(getHash(5));
  await (await startProxy(directory)).client.setHead(getHash(5)).catch(() => undefined);
  await deliverUpdate();
  const heads = node.updates.map(({ headBlockHash }) => headBlockHash);
  assert.deepEqual(heads, heads.toSorted());
});

test("does not repeat the expired update of an earlier process", async (context) => {
  const { node, provider, client, startProxy } = await createFixture(context, 3);
  withholdUpdate(provider, breakConnection);
  await assert.rejects(client.setHead(getHash(5, 5)));
  const getTime = Date.now;
  context.mock.method(Date, "now", () => getTime() + TOKEN_LIFETIME_MS);
  await (await startProxy()).finalizer.advanceFinality();
  assert.deepEqual(node.updates, []);
});

test("finishes the update in progress at a stop, so that its successor does not wait", async (context) => {
  const { node, provider, finalizer, client, startProxy } = await createFixture(context, 3);
  let stop: Promise<void> | undefined;
  provider.behavior = async (exchange) => {
    if (isUpdate(exchange.request) && !stop) {
      stop = finalizer.stopUpdates();
      await setTimeout(100);
    }
    return forwardRequest(exchange);
  };
  const update = client.setHead(getHash(4));
  await waitUntil("the update", () => stop !== undefined);
  await stop;
  client.setHead(getHash(9)).catch(() => undefined);
  await Promise.all([(await startProxy()).client.setHead(getHash(5)), update]);
  assert.deepEqual(
    node.updates.map(({ headBlockHash }) => headBlockHash),
    [getHash(4), getHash(5)],
  );
});

test("passes on updates, and warns, if the state directory is unusable", async (context) => {
  const { node, warnings, startProxy } = await createFixture(context, 3);
  await (await startProxy(writeTemporaryFile(context, ""))).client.setHead(getHash(4));
  assert.equal(node.tags.latest, getHash(4));
  assert.match(String(warnings), /--state-directory: EEXIST/);
});

test("passes on an update within the Engine API's timeout while the state directory's disk stalls", {
  todo: "expected to fail: each update waits for its sync",
}, async (context) => {
  const { node, client } = await createFixture(context, 3);
  const handle = await open(writeTemporaryFile(context, ""));
  await handle.close();
  const stall = setTimeout(ENGINE_TIMEOUT_MS).then(() => node.tags.latest);
  context.mock.method(Object.getPrototypeOf(handle), "sync", () => stall);
  await client.setHead(getHash(4)).catch(() => undefined);
  assert.equal(await stall, getHash(4));
});

/** Refuses each token that is over 60 s old by a clock that is ahead by `offsetMs`. */
function checkTokens(offsetMs: number): Behavior {
  return (exchange) => {
    const { iat = 0 } = decodeJwt(String(exchange.response.req.headers.authorization).slice(7));
    if (Date.now() + offsetMs - 1000 * iat <= 60_000) return forwardRequest(exchange);
    return exchange.response.writeHead(401).end("stale token");
  };
}

test("continues 15 s after a lost update, once the node refuses its token", async (context) => {
  const { node, provider, client } = await createFixture(context, 3);
  withholdUpdate(provider, breakConnection);
  await assert.rejects(client.setHead(getHash(4)));
  // One refusal proves nothing.
  provider.behavior = (exchange) => {
    if (exchange.request.method !== "eth_chainId") return forwardRequest(exchange);
    provider.behavior = checkTokens(0);
    return exchange.response.writeHead(401).end();
  };
  await assert.rejects(client.setHead(getHash(5)), /still apply/);
  await assert.rejects(client.setHead(getHash(5)), /still apply/);
  provider.behavior = checkTokens(15_000);
  await client.setHead(getHash(5));
  assert.equal(node.tags.latest, getHash(5));
});

test("passes on each update once to a node whose clock is 50 s ahead", async (context) => {
  const { node, provider, client } = await createFixture(context, 3);
  provider.behavior = checkTokens(50_000);
  for (const height of [4, 5]) await client.setHead(getHash(height));
  assert.deepEqual([node.updates.length, provider.requests.filter(isUpdate).length], [2, 3]);
});

test("lowers no tag, and recovers, after any one false reply", async (context) => {
  const runCase = async (requestIndex: number, seed: number | "null"): Promise<boolean> => {
    const { node, provider, finalizer, client } = await createFixture(context, 6);
    await client.setHead(getHash(5));
    const falseReply = createFalseReply(requestIndex, seed);
    provider.behavior = falseReply;
    const ignoreError = (): undefined => undefined;
    await client.setHead(getHash(3)).catch(ignoreError);
    await client.setHead(getHash(8)).catch(ignoreError);
    await finalizer.advanceFinality().catch(ignoreError);
    provider.behavior = forwardRequest;
    await client.setHead(getHash(9)).catch(() => client.setHead(getHash(9)));
    await finalizer.advanceFinality();
    const description = `request ${requestIndex}, seed ${seed}`;
    for (const key of ["headBlockHash", "finalizedBlockHash"] as const) {
      const hashes = node.updates.map((update) => update[key]);
      assert.deepEqual(hashes, hashes.toSorted(), description);
    }
    assert.ok(
      node.updates.every(({ finalizedBlockHash }) =>
        [getHash(5), getHash(6)].includes(finalizedBlockHash),
      ),
      description,
    );
    assert.deepEqual(
      [node.tags.latest, node.tags.finalized],
      [getHash(9), getHash(6)],
      description,
    );
    return falseReply.hasFalsified();
  };
  const seeds = [...listIntegers(0, FALSIFICATION_COUNT), "null"] as const;
  let requestIndex = 0;
  while ((await Promise.all(seeds.map((seed) => runCase(requestIndex, seed)))).includes(true))
    requestIndex++;
  assert.ok(requestIndex >= 8);
});
