import assert from "node:assert/strict";
import { once } from "node:events";
import { readdirSync } from "node:fs";
import type { ServerResponse } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { inspect } from "node:util";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { type ClientOptions, type ErrorCode, PelagicClient, WebStorageStore } from "pelagic-client";
import { DirectoryStore } from "pelagic-client/node";
import {
  collectItems,
  createTemporaryDirectory,
  listHeights,
  waitUntil,
} from "../../test-support/helpers.ts";
import {
  createChainHandler,
  formatEvent,
  type Handler,
  sendJson,
} from "../../test-support/mock-server.ts";
import { listIntegers, removeReceipt, TestChain } from "../../test-support/test-chain.ts";
import {
  chain,
  forgedChain,
  replyAfterFailure,
  replyLast,
  replyWith,
  startClient,
} from "./support.ts";

const SHORT_TIMEOUT_MS = 1500;

/** Makes `fetch` release its weakly held state, as it does during any long stream. */
async function collectGarbage(): Promise<void> {
  setFlagsFromString("--expose-gc");
  await setImmediate();
  runInNewContext("gc()");
}

const forkedEncoding = chain.signCertificate(3, { parentHash: Buffer.alloc(32) });

const INVALID_RESPONSES: [string, ErrorCode, Handler][] = [
  ["a forged certificate", "invalid_signature", createChainHandler(forgedChain, 9)],
  ["another chain", "invalid_signature", createChainHandler(new TestChain(1, "other"), 9)],
  ["another height", "unexpected_height", replyWith({ encoded: chain.getEncoded(2) })],
  ["no receipt", "missing_receipt", replyWith({ encoded: removeReceipt(chain.getEncoded(3)) })],
  ["truncated hex", "invalid_length", replyWith({ encoded: chain.getEncoded(3).slice(0, -2) })],
  ["truncated JSON", "malformed_response", (_, response) => response.end('{"encoded":"01')],
  ["null", "malformed_response", replyWith(null)],
  ["an unbounded body", "response_too_large", (_, response) => response.write(" ".repeat(1e6))],
  ["status 503", "http_status", replyWith({ error: { message: "catching up" } }, 503)],
  [
    "a redirect",
    "request_failed",
    (_, response) => response.writeHead(302, { location: "/" }).end(),
  ],
  ["a reset connection", "request_failed", (_, response) => response.destroy()],
  ["an unfinished body", "timeout", (_, response) => response.write("{")],
];

for (const [name, code, handler] of INVALID_RESPONSES) {
  test(`rejects ${name}`, async (context) => {
    const options = code === "timeout" ? { timeoutMs: SHORT_TIMEOUT_MS } : {};
    const { client, codes } = await startClient(context, [handler], options);
    await assert.rejects(client.getCertificate(3), { code: "endpoints_failed" });
    assert.deepEqual(codes, [code]);
  });

  test(`uses another endpoint after ${name}`, async (context) => {
    const { client } = await startClient(context, [
      handler,
      replyLast(createChainHandler(chain, 5)),
    ]);
    assert.equal((await client.getCertificate(3)).encoded, chain.getEncoded(3));
  });
}

test("ignores the unsigned JSON fields", async (context) => {
  const body = { encoded: chain.getEncoded(3), height: 99, block_hash: "00" };
  const { client } = await startClient(context, [replyWith(body)]);
  const { height, blockHash } = await client.getLatest();
  assert.deepEqual([height, blockHash], [3n, chain.getEncoded(3).slice(58, 122)]);
});

test("reports the failure of each endpoint", async (context) => {
  const handlers = [replyWith({ error: { message: "a\nb" } }, 503), replyWith({})];
  const { client } = await startClient(context, handlers);
  await assert.rejects(client.getLatest(), {
    code: "endpoints_failed",
    message: /HTTP status 503 "a\\nb"; .*encoded is missing/,
  });
});

test("distinguishes a pending height from a withheld one", async (context) => {
  let handler = createChainHandler(chain, 5);
  const { client, codes } = await startClient(context, [(url, response) => handler(url, response)]);
  await client.getLatest();
  await assert.rejects(client.getCertificate(6), { code: "not_final" });
  handler = createChainHandler(chain, 3);
  await assert.rejects(client.getCertificate(5), { code: "endpoints_failed" });
  await assert.rejects(client.getRange(1, 5), { code: "endpoints_failed" });
  await assert.rejects(client.getLatest(), { code: "endpoints_failed" });
  assert.deepEqual(codes, Array(3).fill("stale_response"));
});

test("keeps the high-water mark across restarts, per anchor", async (context) => {
  const directory = join(createTemporaryDirectory(context), "state", "marks");
  const getLatest = async (source: TestChain, finalHeight: number): Promise<bigint> => {
    const options = { anchor: source.anchor, store: new DirectoryStore(directory) };
    const { client } = await startClient(
      context,
      [createChainHandler(source, finalHeight)],
      options,
    );
    return (await client.getLatest()).height;
  };
  assert.equal(await getLatest(chain, 5), 5n);
  await assert.rejects(getLatest(chain, 4), /height 4 is below high-water mark 5/);
  assert.equal(await getLatest(chain, 5), 5n);
  assert.equal(await getLatest(forgedChain, 1), 1n);
});

test("never lowers a mark that concurrent stores share", async (context) => {
  const directory = createTemporaryDirectory(context);
  const store = new DirectoryStore(directory);
  await Promise.all(
    listIntegers(0, 50).map(async (index) => {
      const height = BigInt((index * 37) % 50);
      await new DirectoryStore(directory).raiseHeight("key", height);
      assert.ok(((await store.loadHeight("key")) ?? -1n) >= height);
    }),
  );
  assert.equal(await store.loadHeight("key"), 49n);
  await store.raiseHeight("key", 100n);
  assert.equal(readdirSync(directory).length, 1);
});

test("returns no certificate if the store fails", async (context) => {
  const store = {
    loadHeight: async () => undefined,
    raiseHeight: () => Promise.reject(new Error("disk full")),
  };
  const { client } = await startClient(context, [createChainHandler(chain, 5)], { store });
  await assert.rejects(client.getLatest(), /disk full/);
  await assert.rejects(client.watch({ from: 1 }).next(), /disk full/);
});

test("never decreases the latest height when responses are reordered", async (context) => {
  const responses: ServerResponse[] = [];
  const { client } = await startClient(context, [(_, response) => responses.push(response)]);
  const earlierCall = client.getLatest();
  const earlierResponse = await waitUntil("the first request", () => responses[0]);
  const laterCall = client.getLatest();
  sendJson(await waitUntil("the second request", () => responses[1]), {
    encoded: chain.getEncoded(5),
  });
  assert.equal((await laterCall).height, 5n);
  sendJson(earlierResponse, { encoded: chain.getEncoded(4) });
  assert.equal((await earlierCall).height, 5n);
});

test("completes a truncated range from the next endpoint, across pages", async (context) => {
  const handlers = [createChainHandler(chain, 2), createChainHandler(chain, 105)];
  const { client } = await startClient(context, handlers);
  assert.deepEqual(listHeights(await client.getRange(1, 1000)), listIntegers(1, 105));
  assert.deepEqual(listHeights(await client.getRange(2, 3)), [2, 3, 4]);
  assert.deepEqual(await client.getRange(106, 10), []);
});

const INVALID_SEQUENCES: [string, ErrorCode, string][] = [
  ["a gap", "unexpected_height", chain.getEncoded(4)],
  ["a repeat", "unexpected_height", chain.getEncoded(2)],
  ["a forgery", "invalid_signature", forgedChain.getEncoded(3)],
  ["another parent", "parent_mismatch", forkedEncoding],
];

for (const [name, code, third] of INVALID_SEQUENCES) {
  test(`rejects a range with ${name}`, async (context) => {
    const certificates = [{ encoded: chain.getEncoded(2) }, { encoded: third }];
    const handlers = [replyWith({ certificates }), replyAfterFailure(createChainHandler(chain, 5))];
    const { client, codes } = await startClient(context, handlers);
    assert.equal((await client.getRange(2, 2))[1]?.encoded, chain.getEncoded(3));
    assert.deepEqual(codes, [code]);
  });
}

const STREAM_FAILURES: [string, ErrorCode, (response: ServerResponse) => void][] = [
  ...INVALID_SEQUENCES.map(([name, code, third]): (typeof STREAM_FAILURES)[number] => [
    name,
    code,
    (response) => response.write(formatEvent(third)),
  ]),
  ["a truncated event", "request_failed", (response) => response.end('data: {"encoded":"01')],
  [
    "an unbounded event",
    "response_too_large",
    (response) => response.write("data: x\n".repeat(1e5)),
  ],
  ["a flood of comments", "response_too_large", (response) => response.write(":\n".repeat(1e5))],
  [
    "nothing but keep-alive comments",
    "timeout",
    (response) => {
      const timer = setInterval(() => response.write(": keep-alive\n\n"), 50);
      response.on("close", () => clearInterval(timer));
    },
  ],
];

for (const [name, code, injectFailure] of STREAM_FAILURES) {
  test(`resumes a stream after ${name}`, async (context) => {
    const responses: ServerResponse[] = [];
    const handleRequest: Handler = (url, response) =>
      createChainHandler(chain, responses.push(response) === 1 ? 2 : 5)(url, response);
    const options = code === "timeout" ? { timeoutMs: SHORT_TIMEOUT_MS } : {};
    const { client, codes } = await startClient(context, [handleRequest], options);
    const received: string[] = [];
    for await (const { height, encoded } of client.watch({ from: 1 })) {
      received.push(encoded);
      if (height === 2n) {
        await collectGarbage();
        injectFailure(responses[0] as ServerResponse);
      }
      if (height === 5n) break;
    }
    assert.deepEqual(
      received,
      listIntegers(1, 5).map((height) => chain.getEncoded(height)),
    );
    assert.deepEqual(codes, [code]);
  });
}

test("watches from the latest height once an endpoint is ready", async (context) => {
  const script = [replyWith({}, 503), createChainHandler(chain, 3), createChainHandler(chain, 5)];
  const { client, codes } = await startClient(context, [
    (url, response) => script.shift()?.(url, response),
  ]);
  assert.deepEqual(listHeights(await collectItems(client.watch(), 3)), [3, 4, 5]);
  assert.deepEqual(codes, ["http_status"]);
});

for (const method of ["abort", "abort between two items", "return"]) {
  test(`closes the stream's connection on ${method}`, async (context) => {
    let connectionClosed: Promise<unknown> | undefined;
    const { client, codes } = await startClient(context, [
      (url, response) => {
        connectionClosed = once(response, "close");
        createChainHandler(chain, 1)(url, response);
      },
    ]);
    const controller = new AbortController();
    const stream = client.watch({ from: 1, signal: controller.signal });
    await stream.next();
    await collectGarbage();
    if (method === "abort") {
      const pendingItem = stream.next();
      controller.abort();
      await assert.rejects(pendingItem, { name: "AbortError" });
    } else if (method === "return") {
      await stream.return(undefined as never);
    } else {
      controller.abort();
    }
    await connectionClosed;
    assert.deepEqual(codes, []);
  });
}

test("rejects invalid arguments before any request", async (context) => {
  const { client, codes } = await startClient(context, [replyWith({})]);
  const expected = { code: "invalid_argument" };
  for (const height of [0, -1, 1.5, 2 ** 53, 2n ** 64n]) {
    await assert.rejects(client.getCertificate(height), expected);
  }
  await assert.rejects(client.getRange(1, -1), expected);
  await assert.rejects(client.watch({ from: 0 }).next(), expected);
  assert.deepEqual(codes, []);
  for (const endpoints of [[], ["localhost:8080"], ["http://"], ["http://127.0.0.1/?a"]]) {
    assert.throws(() => new PelagicClient({ anchor: chain.anchor, endpoints }), expected);
  }
  const optionsWithoutAnchor = { endpoints: ["http://127.0.0.1"] } as unknown as ClientOptions;
  assert.throws(() => new PelagicClient(optionsWithoutAnchor), { code: "invalid_anchor" });
});

test("quotes nothing of an anchor that is not JSON", () => {
  assert.throws(
    () => new PelagicClient({ anchor: "c0ffee00c0ffee00", endpoints: ["http://127.0.0.1"] }),
    (error) => !inspect(error).includes("c0ffee"),
  );
});

test("keeps the high-water mark in Web Storage, beside other items", async () => {
  const items = new Map([["theme", "dark"]]);
  const store = new WebStorageStore({
    get length() {
      return items.size;
    },
    key: (index) => [...items.keys()][index] ?? null,
    getItem: (name) => items.get(name) ?? null,
    setItem: (name, value) => items.set(name, value),
    removeItem: (name) => items.delete(name),
    clear: () => items.clear(),
  });
  assert.equal(await store.loadHeight("key"), undefined);
  for (const height of [9n, 10n, 2n]) await store.raiseHeight("key", height);
  assert.equal(await store.loadHeight("key"), 10n);
  assert.equal(items.get("theme"), "dark");
});
