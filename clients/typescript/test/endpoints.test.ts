/** One healthy endpoint among faulty ones. The healthy one is listed last, and answers last. */
import assert from "node:assert/strict";
import type { ServerResponse } from "node:http";
import { type TestContext, test } from "node:test";
import { PelagicClient } from "pelagic-client";
import { collectItems, listHeights, waitUntil } from "../../test-support/helpers.ts";
import {
  createChainHandler,
  formatEvent,
  type Handler,
  sendJson,
  startServer,
} from "../../test-support/mock-server.ts";
import { listIntegers } from "../../test-support/test-chain.ts";
import {
  chain,
  forgedChain,
  ignoreRequest,
  replyAfterFailure,
  replyLast,
  replyWith,
  startClient,
} from "./support.ts";

const FINAL_HEIGHT = 121;
const ALL_HEIGHTS = listIntegers(1, FINAL_HEIGHT);
// Signing during a request would consume the grace period.
for (const height of ALL_HEIGHTS) chain.getEncoded(height);
const handleHealthy = replyLast(createChainHandler(chain, FINAL_HEIGHT));

const sendOneHeightPerRequest: Handler = (url, response) =>
  createChainHandler(chain, Math.min(Number(url.searchParams.get("from") ?? 1), FINAL_HEIGHT))(
    url,
    response,
  );

const FAULTS: Record<string, Handler[]> = {
  "a stale endpoint": [createChainHandler(chain, 1)],
  "an endpoint that truncates ranges": [sendOneHeightPerRequest],
  "an endpoint that forges higher heights": [createChainHandler(forgedChain, FINAL_HEIGHT + 5)],
  "a silent endpoint": [ignoreRequest],
  "stale, silent and unfinished responses": [
    createChainHandler(chain, 1),
    ignoreRequest,
    (_, response) => response.write(" "),
  ],
};

for (const [name, handlers] of Object.entries(FAULTS)) {
  test(`gives the healthy endpoint's answers despite ${name}`, async (context) => {
    const options = handlers.includes(ignoreRequest) ? { gracePeriodMs: 2000 } : {};
    // Each call gets a client without a high-water mark, which would expose a stale answer.
    const createClient = async (): Promise<PelagicClient> =>
      (await startClient(context, [...handlers, handleHealthy], options)).client;
    assert.equal((await (await createClient()).getLatest()).height, 121n);
    assert.equal((await (await createClient()).getCertificate(121)).height, 121n);
    assert.equal((await (await createClient()).getRound(242)).status, "certified");
    assert.deepEqual(listHeights(await (await createClient()).getRange(1, 1000)), ALL_HEIGHTS);
    assert.deepEqual(listHeights(await collectItems((await createClient()).watch(), 1)), [121]);
    const stream = (await createClient()).watch({ from: 1 });
    assert.deepEqual(listHeights(await collectItems(stream, FINAL_HEIGHT)), ALL_HEIGHTS);
  });
}

test("waits for no other endpoint after a conclusive answer", async (context) => {
  const { client, codes } = await startClient(context, [ignoreRequest, handleHealthy]);
  assert.equal((await client.getCertificate(3)).height, 3n);
  assert.deepEqual(listHeights(await client.getRange(3, 2)), [3, 4]);
  assert.equal((await client.getRound(7)).status, "skipped");
  assert.deepEqual(codes, []);
});

test("waits for a silent endpoint once per call", async (context) => {
  const handlers = [ignoreRequest, handleHealthy];
  const { client, codes } = await startClient(context, handlers, { gracePeriodMs: 50 });
  assert.deepEqual(listHeights(await client.getRange(120, 10)), [120, 121]);
  assert.deepEqual(codes, ["timeout"]);
  await assert.rejects(client.getCertificate(122), { code: "not_final" });
  assert.deepEqual(codes, ["timeout", "timeout"]);
});

test("verifies answers while it waits for a silent endpoint", async (context) => {
  const handlers = [createChainHandler(forgedChain, 200), replyAfterFailure(handleHealthy)];
  const { client, codes } = await startClient(context, handlers);
  assert.equal((await client.getLatest()).height, 121n);
  assert.deepEqual(codes, ["invalid_signature"]);
});

test("accepts a valid answer from a former forger, beside a silent endpoint", async (context) => {
  const script = [createChainHandler(forgedChain, 200)];
  const handleRecovering: Handler = (url, response) =>
    (script.shift() ?? handleHealthy)(url, response);
  const fallSilent: Handler = (url, response) =>
    url.pathname.endsWith("/1") && sendJson(response, {}, 503);
  const { client } = await startClient(context, [fallSilent, handleRecovering], {
    gracePeriodMs: 500,
  });
  await assert.rejects(client.getCertificate(1), { code: "endpoints_failed" });
  assert.equal((await client.getLatest()).height, 121n);
});

test("describes an endpoint's repeated forgery like its first", async (context) => {
  const { client } = await startClient(context, [createChainHandler(forgedChain, 9)]);
  const expected = { message: /: signature at height 9 is invalid/ };
  await assert.rejects(client.getLatest(), expected);
  await assert.rejects(client.getLatest(), expected);
});

test("returns to the streams after a backlog", async (context) => {
  const handleGrowing: Handler = (url, response) =>
    createChainHandler(chain, url.pathname.endsWith("stream") ? 42 : 40)(url, response);
  const { client, codes } = await startClient(context, [handleGrowing, handleGrowing]);
  assert.deepEqual(
    listHeights(await collectItems(client.watch({ from: 1 }), 42)),
    listIntegers(1, 42),
  );
  assert.deepEqual(codes, []);
});

test("verifies one forged page of an endpoint, not one per request", async (context) => {
  const handlers = [createChainHandler(forgedChain, 9), handleHealthy];
  const { client, codes } = await startClient(context, handlers);
  for (const from of [1, 2, 3]) assert.equal((await client.getRange(from, 4)).length, 4);
  assert.deepEqual(codes, ["invalid_signature"]);
});

test("completes a range whose page takes longer than the grace period", async (context) => {
  const { client } = await startClient(
    context,
    [
      createChainHandler(chain, 1),
      (url, response, codes) =>
        (url.searchParams.has("from") ? replyAfterFailure(handleHealthy) : handleHealthy)(
          url,
          response,
          codes,
        ),
    ],
    { gracePeriodMs: 3000 },
  );
  assert.deepEqual(listHeights(await client.getRange(2, 50)), listIntegers(2, 50));
});

test("does not wait for an endpoint that is below the high-water mark", async (context) => {
  const waitForMinHeight: Handler = (url, response) =>
    url.search || createChainHandler(chain, 1)(url, response);
  const { client } = await startClient(context, [waitForMinHeight, handleHealthy]);
  await client.getCertificate(100);
  assert.equal((await client.getLatest()).height, 121n);
});

test("joins a range from endpoints that each store a part", async (context) => {
  const serveSuffix: Handler = (url, response) =>
    Number(url.searchParams.get("from")) < 4
      ? sendJson(response, {}, 503)
      : createChainHandler(chain, 8)(url, response);
  const { client } = await startClient(context, [createChainHandler(chain, 5), serveSuffix]);
  assert.deepEqual(listHeights(await client.getRange(1, 20)), listIntegers(1, 8));
});

test("yields each height from whichever stream delivers it first", async (context) => {
  const streams: ServerResponse[] = [];
  const holdStream: Handler = (url, response) =>
    url.pathname.endsWith("stream") ? streams.push(response) : sendJson(response, {}, 503);
  const { client, codes } = await startClient(context, [holdStream, holdStream, holdStream]);
  const sendHeights = (index: number, heights: number[]): unknown =>
    streams[index]?.write(heights.map((height) => formatEvent(chain.getEncoded(height))).join(""));
  const watcher = client.watch({ from: 1 });
  const firstItem = watcher.next();
  await waitUntil("three streams", () => streams.length === 3);
  sendHeights(0, [1]);
  assert.equal((await firstItem).value.height, 1n);
  for (const [index, heights] of [
    [1, [1, 2]],
    [2, [1, 2, 3]],
    [0, [2, 3, 4]],
  ] as [number, number[]][]) {
    sendHeights(index, heights);
    assert.equal(Number((await watcher.next()).value.height), heights.at(-1));
  }
  await watcher.return(undefined as never);
  await waitUntil("closed streams", () => streams.every(({ closed }) => closed));
  assert.deepEqual(codes, []);
});

for (const from of [undefined, 121]) {
  test(`watches from ${from ?? "the latest"} on a recovered endpoint, beside a silent one`, async (context) => {
    const script = [replyWith({}, 503), replyWith({}, 503)];
    const handleRecovering: Handler = (url, response) =>
      ((url.pathname.endsWith(from ? "stream" : "latest") && script.shift()) || handleHealthy)(
        url,
        response,
      );
    const { client, codes } = await startClient(context, [ignoreRequest, handleRecovering], {
      gracePeriodMs: 50,
    });
    assert.deepEqual(listHeights(await collectItems(client.watch({ from }), 1)), [121]);
    assert.deepEqual(codes, ["http_status", "http_status", ...(from ? [] : ["timeout"])]);
  });
}

test("runs other tasks while it verifies a page", async (context) => {
  const body = JSON.stringify({
    certificates: listIntegers(1, 100).map((height) => ({ encoded: chain.getEncoded(height) })),
  });
  const fetch = async (): Promise<Response> => new Response(body);
  const { client } = await startClient(context, [ignoreRequest], { fetch });
  let tickCount = 0;
  const timer = setInterval(() => tickCount++, 1);
  context.after(() => clearInterval(timer));
  assert.equal((await client.getRange(1, 100)).length, 100);
  assert.ok(tickCount >= 8, `the timer ran ${tickCount} times`);
});

test("fails every call to an endpoint that ends in /v1", async (context) => {
  const endpoint = `${await startServer(context, createChainHandler(chain, 5))}/v1`;
  const client = new PelagicClient({ anchor: chain.anchor, endpoints: [endpoint] });
  const expected = { code: "endpoints_failed", message: /base URL, without \/v1/ };
  await assert.rejects(client.getCertificate(3), expected);
  await assert.rejects(client.getLatest(), expected);
  await assert.rejects(client.getRange(1, 3), expected);
  await assert.rejects(client.getRound(2), expected);
  await assert.rejects(client.watch().next(), expected);
  await assert.rejects(client.watch({ from: 1 }).next(), expected);
});

test("takes no other 404 for a statement about the chain", async (context) => {
  const handlers: Handler[] = [
    (_, response) => response.writeHead(404).end("<h1>Not Found</h1>"),
    replyWith({ error: { code: "below_first_height" } }, 404),
  ];
  const { client } = await startClient(context, handlers);
  const expected = { code: "endpoints_failed" };
  await assert.rejects(client.getCertificate(3), expected);
  await assert.rejects(client.getRange(1, 3), expected);
  await assert.rejects(client.getRound(2), expected);
  await assert.rejects(client.getLatest(), expected);
});

for (const options of [{ gracePeriodMs: 1500 }, { timeoutMs: 1500 }]) {
  test(`does not count a blocked event loop toward ${Object.keys(options)}`, async (context) => {
    const blockEventLoop: Handler = (url, response) => {
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1600);
      handleHealthy(url, response);
    };
    const handlers = [createChainHandler(chain, 1), replyLast(blockEventLoop)];
    const { client } = await startClient(context, handlers, options);
    assert.equal((await client.getCertificate(20)).height, 20n);
  });
}

test("ends a range although the chain grows during each request", async (context) => {
  let finalHeight = 5;
  const { client } = await startClient(context, [
    (url, response) => createChainHandler(chain, ++finalHeight)(url, response),
  ]);
  assert.deepEqual(listHeights(await client.getRange(1, 30)), listIntegers(1, 9));
});

test("completes a range from one endpoint that truncates every page", async (context) => {
  const truncatePages: Handler = (url, response) =>
    createChainHandler(chain, Math.min(Number(url.searchParams.get("from") ?? 6), 6))(
      url,
      response,
    );
  const { client } = await startClient(context, [truncatePages]);
  assert.deepEqual(listHeights(await client.getRange(1, 30)), listIntegers(1, 6));
});

test("takes the proof of a skipped round from the first response", async (context) => {
  const getStatus = async (proof: unknown[]): Promise<string> => {
    const error = { code: "round_skipped", next_height: 4, proof };
    const { client, codes } = await startClient(context, [replyWith({ error }, 404)]);
    return client.getRound(7).then(
      ({ status }) => status,
      () => codes.join(),
    );
  };
  assert.equal(await getStatus([chain.getEncoded(3), chain.getEncoded(4)]), "skipped");
  assert.equal(
    await getStatus([forgedChain.getEncoded(3), chain.getEncoded(4)]),
    "invalid_signature",
  );
  assert.equal(await getStatus([chain.getEncoded(2), chain.getEncoded(4)]), "unexpected_height");
  assert.equal(await getStatus([chain.getEncoded(3)]), "unexpected_round");
  assert.equal(await getStatus([null, 4]), "malformed_response");
});

test("waits beyond the grace period for a page, if a shorter one ends below the mark", async (context) => {
  let pageCount = 0;
  const countPages: Handler = (url, response) => {
    if (url.searchParams.has("from")) pageCount++;
    sendOneHeightPerRequest(url, response);
  };
  const { client } = await startClient(context, [countPages, replyLast(replyLast(handleHealthy))], {
    gracePeriodMs: 0,
  });
  await client.getRange(121, 1);
  pageCount = 0;
  assert.deepEqual(listHeights(await client.getRange(1, 10)), listIntegers(1, 10));
  assert.ok(pageCount <= 1, `the range took ${pageCount} pages`);
});

test("rejects a stale empty page while the store is still writing a higher mark", async (context) => {
  let allCodes: string[] = [];
  const store = {
    loadHeight: async () => undefined,
    raiseHeight: async () =>
      void (await waitUntil("the end of the grace period", () => allCodes.length)),
  };
  const { client, codes } = await startClient(
    context,
    [
      createChainHandler(chain, 1),
      (url, ...rest) =>
        (url.searchParams.has("from") ? replyAfterFailure(handleHealthy) : handleHealthy)(
          url,
          ...rest,
        ),
    ],
    { gracePeriodMs: 3000, store },
  );
  allCodes = codes;
  assert.deepEqual(listHeights(await client.getRange(2, 5)), listIntegers(2, 5));
});

/** Is at `initialHeight` until a request waits for `min_height`, and healthy from then on. */
function createTrailingHandler(initialHeight: number): Handler {
  let finalHeight = initialHeight;
  return (url, response) => {
    if (url.searchParams.has("min_height")) finalHeight = FINAL_HEIGHT;
    createChainHandler(chain, finalHeight)(url, response);
  };
}

test("waits for the only endpoint to reach a mark that another client has stored", async (context) => {
  const store = { loadHeight: async () => 121n, raiseHeight: async () => undefined };
  const createClient = async (): Promise<PelagicClient> =>
    (await startClient(context, [createTrailingHandler(120)], { store })).client;
  assert.equal((await (await createClient()).getCertificate(121)).height, 121n);
  assert.deepEqual(listHeights(await (await createClient()).getRange(121, 9)), [121]);
});

test("takes an answer from a trailing endpoint after the leading one has fallen silent", async (context) => {
  const createClient = async (): Promise<PelagicClient> => {
    const script = [handleHealthy];
    const answerOnce: Handler = (url, response) => script.shift()?.(url, response);
    const { client } = await startClient(context, [answerOnce, createTrailingHandler(120)]);
    await client.getCertificate(121);
    return client;
  };
  const options = { signal: AbortSignal.timeout(60_000) };
  assert.equal((await (await createClient()).getCertificate(121, options)).height, 121n);
  assert.equal((await (await createClient()).getRound(242, options)).status, "certified");
  assert.deepEqual(listHeights(await (await createClient()).getRange(120, 2, options)), [120, 121]);
});

/** Requests the latest height through a balancer that passes the first `staleCount` such requests to a lagging server. */
async function assertReadsThroughBalancer(context: TestContext, staleCount: number): Promise<void> {
  let requestCount = 0;
  const balanceRequests: Handler = (url, response) => {
    const isLagging = !url.pathname.endsWith("latest") && requestCount++ < staleCount;
    createChainHandler(chain, isLagging ? 4 : 5)(url, response);
  };
  const { client } = await startClient(context, [balanceRequests]);
  await client.getLatest();
  assert.equal((await client.getCertificate(5)).height, 5n);
}

test("repeats a request that a balancer passes to a lagging server again", (context) =>
  assertReadsThroughBalancer(context, 2));

test("reads a verified height although a busy balancer keeps selecting a lagging server", (context) =>
  assertReadsThroughBalancer(context, 12));
