/** Node.js and Chromium follow a devnet over `wss://`, from a relay that terminates TLS itself. */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { globalAgent } from "node:https";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { buildSync } from "esbuild";
import * as library from "pelagic-client";
import { fetchResponse } from "pelagic-client/node";
import { launchBrowser } from "../test-support/browser.ts";
import { Devnet } from "../test-support/devnet.ts";
import { collectItems, createFileScope, listHeights } from "../test-support/helpers.ts";
import { createTlsFiles } from "../test-support/https-proxy.ts";
import { startServer } from "../test-support/mock-server.ts";
import { listIntegers } from "../test-support/test-chain.ts";

const HEIGHT_COUNT = 20;
const MIN_INTERVAL_MS = 500;

const scope = createFileScope();
const devnet = new Devnet();
scope.after(() => devnet.stop());
await devnet.start("--validators 4 --churn 0 --round-interval-ms 100".split(" "));
const tls = createTlsFiles(scope);
globalAgent.options.ca = readFileSync(tls.certificateFile);
const options = {
  anchor: readFileSync(devnet.anchorFile, "utf8"),
  endpoints: [await devnet.startRelay(undefined, tls), await devnet.startRelay(undefined, tls)],
  usesWebSocket: true,
};

function assertHeights(gapless: readonly number[], newest: readonly number[]): void {
  assert.deepEqual(gapless, listIntegers(gapless[0] as number, HEIGHT_COUNT));
  assert.deepEqual(
    newest,
    [...new Set(newest)].toSorted((left, right) => left - right),
  );
  assert.ok((newest.at(-1) as number) - (newest[0] as number) >= newest.length, `${newest}`);
}

test("Node.js follows and verifies without server-sent events", async () => {
  const client = new library.PelagicClient({
    ...options,
    fetch: (url, init) => {
      assert.ok(
        !String(url).includes("stream"),
        "the client has fallen back to server-sent events",
      );
      return fetchResponse(url, init);
    },
  });
  const signal = AbortSignal.timeout(60_000);
  assertHeights(
    listHeights(await collectItems(client.watch({ signal }), HEIGHT_COUNT)),
    listHeights(
      await collectItems(client.watchLatest({ minIntervalMs: MIN_INTERVAL_MS, signal }), 4),
    ),
  );
});

test("Chromium follows and verifies without server-sent events", async (context) => {
  const { outputFiles } = buildSync({
    entryPoints: [fileURLToPath(new URL("../typescript/dist/index.js", import.meta.url))],
    bundle: true,
    globalName: "library",
    write: false,
  });
  const pageUrl = await startServer(context, (url, response) => {
    if (url.pathname === "/library.js") response.end(outputFiles[0]?.text);
    else response.setHeader("content-type", "text/html").end('<script src="library.js"></script>');
  });
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  const [socketUrls, requestUrls] = [[] as string[], [] as string[]];
  page.on("websocket", (socket) => socketUrls.push(socket.url()));
  page.on("request", (request) => requestUrls.push(request.url()));
  await page.goto(pageUrl);
  const [gapless, newest] = await page.evaluate(
    async ({ options, heightCount, minIntervalMs }) => {
      const client = new (Reflect.get(window, "library") as typeof library).PelagicClient(options);
      const heights: [number[], number[]] = [[], []];
      for await (const { height } of client.watch())
        if (heights[0].push(Number(height)) === heightCount) break;
      for await (const { height } of client.watchLatest({ minIntervalMs }))
        if (heights[1].push(Number(height)) === 4) break;
      return heights;
    },
    { options, heightCount: HEIGHT_COUNT, minIntervalMs: MIN_INTERVAL_MS },
  );
  assertHeights(gapless, newest);
  assert.ok(socketUrls.some((url) => url.startsWith("wss://") && url.includes("min_interval_ms")));
  assert.deepEqual(
    requestUrls.filter((url) => url.includes("stream")),
    [],
  );
});
