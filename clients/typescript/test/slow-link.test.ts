/** Slow links and overloaded servers. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { PelagicClient } from "pelagic-client";
import { collectItems, listHeights } from "../../test-support/helpers.ts";
import {
  createChainHandler,
  formatEvent,
  type Handler,
  sendError,
  startServer,
} from "../../test-support/mock-server.ts";
import { SlowLink } from "../../test-support/slow-link.ts";
import { listIntegers } from "../../test-support/test-chain.ts";
import { chain, startClient } from "./support.ts";

const HEIGHTS = listIntegers(1, 400);
const COPY_SIZE = HEIGHTS.map((height) => formatEvent(chain.getEncoded(height))).join("").length;

const METHODS = {
  getRange: (client: PelagicClient) => client.getRange(1, HEIGHTS.length),
  watch: (client: PelagicClient) => collectItems(client.watch({ from: 1 }), HEIGHTS.length),
};

for (const [name, readHeights] of Object.entries(METHODS)) {
  test(`${name} repeats only its first page, from two endpoints at 1 Mbit/s`, async (context) => {
    const link = new SlowLink(1_000_000);
    const url = await startServer(context, createChainHandler(chain, HEIGHTS.length));
    const endpoints = await Promise.all([url, url].map((url) => link.startProxy(context, url)));
    const client = new PelagicClient({ anchor: chain.anchor, endpoints });
    assert.deepEqual(listHeights(await readHeights(client)), HEIGHTS);
    const report = `downloaded ${(link.byteCount / COPY_SIZE).toFixed(2)} copies`;
    context.diagnostic(report);
    assert.ok(link.byteCount < 1.45 * COPY_SIZE, report);
  });
}

test("applies timeoutMs to the progress of a page, not to its duration", async (context) => {
  const url = await startServer(context, createChainHandler(chain, 100));
  const readPage = async (bitsPerSecond: number): Promise<unknown[]> => {
    const endpoints = [await new SlowLink(bitsPerSecond).startProxy(context, url)];
    return new PelagicClient({ anchor: chain.anchor, endpoints, timeoutMs: 1500 }).getRange(1, 100);
  };
  const [page] = await Promise.all([
    readPage(200_000),
    assert.rejects(readPage(10_000), /1500 ms/),
  ]);
  assert.equal(page.length, 100);
});

for (const from of [undefined, 1]) {
  test(`backs off from a full server, watching from ${from ?? "the latest"}`, async (context) => {
    context.mock.method(Math, "random", () => 0);
    const timesMs: number[] = [];
    const refuseOnce: Handler = (url, response) =>
      timesMs.push(performance.now()) === 1
        ? sendError(response, 503, "too_many_connections")
        : createChainHandler(chain, 1)(url, response);
    const { client } = await startClient(context, [refuseOnce]);
    await collectItems(client.watch({ from }), 1);
    const [firstMs = 0, secondMs = 0] = timesMs;
    assert.ok(secondMs - firstMs >= 990, `it retried after ${secondMs - firstMs} ms`);
  });
}
