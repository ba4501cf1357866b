/** WebSockets, endpoints on standby, and `watchLatest`. */
import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import {
  type ClientOptions,
  type ErrorCode,
  type FinalCertificate,
  isSameHash,
  PelagicClient,
} from "pelagic-client";
import { DirectoryStore } from "pelagic-client/node";
import {
  collectItems,
  createTemporaryDirectory,
  listHeights,
  waitUntil,
} from "../../test-support/helpers.ts";
import { createChainHandler, formatEvent, startServer } from "../../test-support/mock-server.ts";
import { MockStream } from "../../test-support/mock-stream.ts";
import { listIntegers } from "../../test-support/test-chain.ts";
import { type Socket, SocketStream } from "../src/socket-stream.ts";
import { SourceSelector } from "../src/source-selector.ts";
import type { RequestContext } from "../src/transport.ts";
import { chain, forgedChain, startClient, UNREACHED_TIMEOUT_MS } from "./support.ts";

type Watcher = AsyncGenerator<FinalCertificate, never>;
/** Longer than the race of a new subscription. */
const RACE_DURATION_MS = 1000;
const METHODS = ["watch", "watchLatest"] as const;

/** Its timeouts never expire, so only a check can find another endpoint. */
function createClient(endpoints: string[], options: Partial<ClientOptions> = {}): PelagicClient {
  return new PelagicClient({
    anchor: chain.anchor,
    endpoints,
    timeoutMs: UNREACHED_TIMEOUT_MS,
    ...options,
  });
}

function createSignal(context: TestContext): AbortSignal {
  const controller = new AbortController();
  context.after(() => controller.abort());
  return controller.signal;
}

async function deliverHeight(watcher: Watcher, server: MockStream, height: number): Promise<void> {
  server.publishHeight(height);
  assert.equal((await watcher.next()).value.encoded, chain.getEncoded(height));
}

/** Returns once `leader` has won the race against `other`, at height 3. */
async function startRace(
  context: TestContext,
  method: (typeof METHODS)[number],
  options?: Partial<ClientOptions>,
): Promise<{ leader: MockStream; other: MockStream; client: PelagicClient; watcher: Watcher }> {
  const [leader, other] = [
    await MockStream.start(context, chain, 1),
    await MockStream.start(context, chain, 1),
  ];
  const client = createClient([leader.url, other.url], options);
  const watcher = client[method]({ signal: createSignal(context) });
  await deliverHeight(watcher, leader, 1);
  await deliverHeight(watcher, leader, 2);
  await waitUntil("the second subscription", () => other.queries.length > 0);
  await setTimeout(RACE_DURATION_MS);
  await deliverHeight(watcher, leader, 3);
  if (!options?.racesEndpoints) await waitUntil("standby", () => other.queries.length > 1);
  other.publishHeight(3);
  return { leader, other, client, watcher };
}

for (const method of METHODS) {
  for (const [racesEndpoints, expectedCount] of [
    [false, 0],
    [true, 19],
  ] as const) {
    test(`${method} downloads ${expectedCount} copies with racesEndpoints ${racesEndpoints}`, async (context) => {
      const { leader, other, watcher } = await startRace(context, method, { racesEndpoints });
      other.sentCount = 0;
      for (const height of listIntegers(4, 19)) {
        await deliverHeight(watcher, leader, height);
        other.publishHeight(height);
      }
      assert.equal(other.sentCount, expectedCount);
    });
  }

  test(`${method} leaves a silent leader, and returns to it`, async (context) => {
    const { leader, other, watcher } = await startRace(context, method);
    await deliverHeight(watcher, other, 4);
    await waitUntil("standby", () => leader.queries.at(-1)?.startsWith("standby"));
    await deliverHeight(watcher, leader, 5);
  });

  test(`${method} leaves a leader that forges`, async (context) => {
    const codes: ErrorCode[] = [];
    const { leader, other, watcher } = await startRace(context, method, {
      onEndpointFailure: ({ error }) => codes.push(error.code),
    });
    leader.chain = forgedChain;
    leader.publishHeight(4);
    await deliverHeight(watcher, other, 4);
    assert.deepEqual(codes, ["invalid_signature"]);
  });
}

test("leaves a leader that never pauses but falls behind", async (context) => {
  const { leader, other, watcher } = await startRace(context, "watch");
  other.publishHeight(120);
  let leaderHeight = 3;
  const timer = setInterval(() => leader.publishHeight(++leaderHeight), 200);
  context.after(() => clearInterval(timer));
  assert.deepEqual(listHeights(await collectItems(watcher, 117)), listIntegers(4, 117));
  assert.ok(leaderHeight < 100);
});

for (const [name, message, expected] of [
  ["text", "{}", "malformed_response"],
  ["a gap", Buffer.from(chain.getEncoded(9), "hex"), "unexpected_height"],
  ["a truncated certificate", Buffer.alloc(20, 1), "invalid_length"],
  ["an oversized message", Buffer.alloc(5000, 1), "request_failed"],
] as const) {
  test(`reconnects after ${name} on a WebSocket`, async (context) => {
    const [server, codes] = [await MockStream.start(context, chain, 1), [] as ErrorCode[]];
    const client = createClient([server.url], {
      onEndpointFailure: ({ error }) => codes.push(error.code),
    });
    const watcher = client.watch({ from: 1, signal: createSignal(context) });
    await watcher.next();
    for (const socket of server.sockets.keys()) socket.send(message);
    await deliverHeight(watcher, server, 2);
    assert.deepEqual(codes, [expected]);
  });
}

test("reopens a WebSocket that carries only heartbeats", async (context) => {
  const server = await MockStream.start(context, chain, 1);
  const watcher = createClient([server.url], { timeoutMs: 200 }).watch({
    from: 2,
    signal: createSignal(context),
  });
  const next = watcher.next();
  await waitUntil("a second connection", () => {
    for (const socket of server.sockets.keys()) socket.send(Buffer.of(128));
    return server.queries.length > 1;
  });
  server.publishHeight(2);
  assert.equal((await next).value.height, 2n);
});

test("sends the credentials of the URL with the handshake", async (context) => {
  let authorization: string | undefined;
  const url = await startServer(context, createChainHandler(chain, 1), (socket, { headers }) => {
    authorization = headers.authorization;
    socket.close();
  });
  await collectItems(createClient([url.replace("//", "//user:secret@")]).watch({ from: 1 }), 1);
  assert.equal(authorization, "Basic dXNlcjpzZWNyZXQ=");
});

test("opens no WebSocket beside the caller's fetch, unless the caller allows it", async (context) => {
  for (const [options, expectedCount] of [
    [{ fetch }, 0],
    [{ fetch, usesWebSocket: true }, 1],
  ] as const) {
    const server = await MockStream.start(context, chain, 1);
    await collectItems(createClient([server.url], options).watch({ from: 1 }), 1);
    assert.equal(server.queries.length, expectedCount);
  }
});

test("works with a fetch whose responses have no body stream", async (context) => {
  const server = await MockStream.start(context, chain, 3);
  const fetchWithoutBody: typeof fetch = async (url, options) => {
    const response = await fetch(url, options);
    return { ok: response.ok, status: response.status, text: () => response.text() } as Response;
  };
  const createBodilessClient = (): PelagicClient =>
    createClient([server.url], { fetch: fetchWithoutBody });
  assert.equal((await createBodilessClient().getLatest()).height, 3n);
  await assert.rejects(createBodilessClient().getCertificate(4), { code: "not_final" });
  assert.deepEqual(
    listHeights(await collectItems(createBodilessClient().watch({ from: 1 }), 3)),
    [1, 2, 3],
  );
});

test("watchLatest keeps its interval although the server does not, and yields the newest", async (context) => {
  const server = await MockStream.start(context, chain, 1);
  const watcher = createClient([server.url]).watchLatest({
    minIntervalMs: 300,
    signal: createSignal(context),
  });
  await watcher.next();
  const startMs = performance.now();
  await deliverHeight(watcher, server, 2);
  for (const height of [3, 4, 5]) server.publishHeight(height);
  await deliverHeight(watcher, server, 6);
  assert.ok(performance.now() - startMs >= 2 * 260);
  assert.deepEqual(server.queries, ["min_interval_ms=300&min_height=2"]);
});

for (const [fault, breakLeader] of Object.entries({
  fails: (leader: MockStream) => {
    leader.chain = forgedChain;
    leader.publishHeight(5);
  },
  "falls behind": (leader: MockStream) => leader.publishHeight(5),
})) {
  test(`a busy caller of watchLatest gets the newest height if the leader ${fault}`, async (context) => {
    const { leader, other, client, watcher } = await startRace(context, "watchLatest");
    await deliverHeight(watcher, leader, 4);
    breakLeader(leader);
    other.publishHeight(50);
    await waitUntil("height 50", () => client.getHighWaterMark() === 50n, 20_000);
    assert.equal((await watcher.next()).value.height, 50n);
  });
}

test("watchLatest yields no height below a mark that another process has stored", async (context) => {
  const [lagging, current] = [
    await MockStream.start(context, chain, 1),
    await MockStream.start(context, chain, 9),
  ];
  const [path, codes] = [createTemporaryDirectory(context), [] as ErrorCode[]];
  const watcher = createClient([lagging.url], {
    store: new DirectoryStore(path),
    timeoutMs: 2000,
    onEndpointFailure: ({ error }) => codes.push(error.code),
  }).watchLatest({ signal: createSignal(context) });
  await deliverHeight(watcher, lagging, 1);
  await deliverHeight(watcher, lagging, 2);
  await createClient([current.url], { store: new DirectoryStore(path) }).getLatest();
  lagging.publishHeight(3);
  let hasResult = false;
  const next = watcher.next().finally(() => (hasResult = true));
  await waitUntil("a refusal or a result", () => hasResult || codes.includes("stale_response"));
  lagging.publishHeight(9);
  assert.equal((await next).value.height, 9n);
});

for (const method of METHODS) {
  test(`${method} opens no further WebSocket to an endpoint that answers no request`, async (context) => {
    let [isDown, handshakeCount, failureCount] = [false, 0, 0];
    const url = await startServer(
      context,
      (url, response) =>
        isDown ? response.destroy() : createChainHandler(chain, 1)(url, response),
      (socket) => {
        handshakeCount++;
        socket.terminate();
      },
    );
    const client = createClient([url], { onEndpointFailure: () => failureCount++ });
    const watcher = client[method]({ signal: createSignal(context) });
    await watcher.next();
    isDown = true;
    watcher.next().catch(() => undefined);
    await waitUntil("four failures", () => failureCount >= 4);
    assert.equal(handshakeCount, 1);
    isDown = false;
    await waitUntil("another handshake", () => handshakeCount > 1);
  });
}

test("closes a WebSocket whose endpoint reads no request", async () => {
  const socket = { bufferedAmount: 0, close: () => undefined } as Socket & {
    bufferedAmount: number;
  };
  socket.send = (text) => {
    socket.bufferedAmount += String(text).length;
  };
  const context = { signal: new AbortController().signal, timeoutMs: 1000 } as RequestContext;
  const request = { from: 1n, minIntervalMs: undefined };
  const stream = new SocketStream(context, socket, request, () => undefined);
  for (let index = 0; index < 10_000; index++) stream.replaceRequest(undefined);
  assert.ok(socket.bufferedAmount < 8192, `${socket.bufferedAmount} unsent bytes`);
  await assert.rejects(stream.readCertificates(), /does not read/);
});

test("watchLatest never goes backward on server-sent events", async (context) => {
  const { client } = await startClient(context, [
    (url, response) =>
      url.pathname.endsWith("stream")
        ? response.write(
            [3, 5, 9, 7, 6].map((height) => formatEvent(chain.getEncoded(height))).join(""),
          )
        : createChainHandler(chain, 5)(url, response),
  ]);
  assert.deepEqual(listHeights(await collectItems(client.watchLatest(), 2)), [5, 9]);
});

test("watchLatest refuses an invalid interval", async () => {
  for (const minIntervalMs of [-1, 3_600_001, Number.NaN]) {
    const watcher = createClient(["http://127.0.0.1:1"]).watchLatest({ minIntervalMs });
    await assert.rejects(watcher.next(), { code: "invalid_argument" });
  }
});

test("checks a leader before it trails by 750 ms, and a punctual one rarely", () => {
  const selector = new SourceSelector(2, 0, 0);
  let [round, checkCount, lastMs] = [0, 0, 0];
  const deliverRound = (timeMs: number): void => {
    for (; selector.findCheckTimeMs() <= timeMs; checkCount++)
      selector.startCheck(Math.max(selector.findCheckTimeMs(), lastMs));
    round++;
    selector.handleDelivery(0, { height: BigInt(round), round: BigInt(round) }, timeMs);
    lastMs = timeMs;
  };
  while (round < 172_800) deliverRound((round + 1) * 500 + ((round * 7919) % 200));
  assert.ok(checkCount < 2000, `${checkCount} checks`);
  let lagMs = 0;
  for (checkCount = 0; checkCount === 0; lagMs += 50) deliverRound(lastMs + 550);
  assert.ok(lagMs <= 750, `a lag of ${lagMs} ms`);
});

test("a pause or a slow period of the chain does not hide a lag", () => {
  const repeatInterval = (intervalMs: number, count: number): number[] =>
    Array(count).fill(intervalMs);
  for (const historyMs of [
    [...repeatInterval(100, 40), 8000],
    [...repeatInterval(100, 40), 8000, ...repeatInterval(100, 20)],
    [...repeatInterval(600, 100), ...repeatInterval(100, 20)],
  ]) {
    const selector = new SourceSelector(2, 0, 0);
    let [round, checkCount, lastMs] = [0n, 0, 0];
    const deliverAfter = (intervalMs: number): void => {
      for (; selector.findCheckTimeMs() <= lastMs + intervalMs; checkCount++)
        selector.startCheck(Math.max(selector.findCheckTimeMs(), lastMs));
      [round, lastMs] = [round + 1n, lastMs + intervalMs];
      selector.handleDelivery(0, { height: round, round }, lastMs);
    };
    [...historyMs, 100].forEach(deliverAfter);
    checkCount = 0;
    repeatInterval(200, 9).forEach(deliverAfter);
    assert.ok(checkCount > 0, `no check at a lag of 900 ms after ${historyMs.length} rounds`);
  }
});

test("a claim counts only beyond what the interval explains", () => {
  for (const [minIntervalMs, delayMs, height, expected] of [
    [0, 750, 200n, false],
    [0, 750, 201n, true],
    [5000, 3000, 237n, false],
    [5000, 3000, 238n, true],
    [5000, 5750, 201n, true],
  ] as const) {
    const selector = new SourceSelector(2, minIntervalMs, 0);
    for (const round of [100n, 200n])
      selector.handleDelivery(0, { height: round, round }, Number(round) * 100);
    selector.handleClaim(1, height, 20_000 + delayMs);
    assert.equal(selector.getRole(1).isActive, expected, `height ${height} after ${delayMs} ms`);
  }
});

test("compares hashes in either case, with or without a prefix", () => {
  assert.ok(isSameHash("0xAB01", "ab01") && !isSameHash("0xab01", "ab02"));
  assert.throws(() => isSameHash("ab01", "0xzz"), { code: "invalid_hex" });
});
