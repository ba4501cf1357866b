/** The library in headless Chromium. */
import assert from "node:assert/strict";
import { after, type TestContext, test } from "node:test";
import { fileURLToPath } from "node:url";
import { buildSync } from "esbuild";
import type * as Library from "pelagic-client";
import type { Page } from "playwright-core";
import { launchBrowser } from "../../test-support/browser.ts";
import { createChainHandler, type Handler, startServer } from "../../test-support/mock-server.ts";
import { chain, forgedChain } from "./support.ts";

declare const library: typeof Library;

const { outputFiles } = buildSync({
  entryPoints: [fileURLToPath(new URL("../dist/index.js", import.meta.url))],
  bundle: true,
  globalName: "library",
  write: false,
});
const browser = await launchBrowser();
after(() => browser.close());

async function openLibraryPage(context: TestContext, handleRequest: Handler): Promise<Page> {
  const url = await startServer(context, (url, response) => {
    if (url.pathname.startsWith("/v1/")) handleRequest(url, response);
    else if (url.pathname === "/library.js") response.end(outputFiles[0]?.text);
    else response.setHeader("content-type", "text/html").end('<script src="library.js"></script>');
  });
  const page = await browser.newPage();
  context.after(() => page.close());
  await page.goto(url);
  return page;
}

test("keeps the mark although localStorage loses its last writes", async (context) => {
  const page = await openLibraryPage(context, createChainHandler(chain, 1));
  await page.evaluate(async () => {
    const store = new library.WebStorageStore();
    for (const height of [9n, 10n, 2n]) await store.raiseHeight("key", height);
    await store.raiseHeight("key2", 99n);
    localStorage.clear();
  });
  await page.reload();
  const heights = await page.evaluate(async () => [
    await new library.WebStorageStore().loadHeight("key"),
    await new library.WebStorageStore().loadHeight("other"),
    await new library.WebStorageStore(sessionStorage).loadHeight("key"),
  ]);
  assert.deepEqual(heights, [10n, undefined, undefined]);
});

test("reads no certificate of an earlier chain from the browser's cache", async (context) => {
  let servedChain = chain;
  const page = await openLibraryPage(context, (url, response) => {
    response.setHeader("cache-control", "max-age=3600, immutable");
    createChainHandler(servedChain, 1)(url, response);
  });
  for (servedChain of [chain, forgedChain]) {
    const encoded = await page.evaluate(async (anchor) => {
      const client = new library.PelagicClient({ anchor, endpoints: [location.origin] });
      return (await client.getCertificate(1)).encoded;
    }, servedChain.anchor);
    assert.equal(encoded, servedChain.getEncoded(1));
  }
});
