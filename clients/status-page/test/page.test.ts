import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import type { ServerResponse } from "node:http";
import { extname } from "node:path";
import { after, type TestContext, test } from "node:test";
import { launchBrowser, openPage, waitForText } from "../../test-support/browser.ts";
import { waitUntil } from "../../test-support/helpers.ts";
import {
  createChainHandler,
  formatEvent,
  sendJson,
  startServer,
} from "../../test-support/mock-server.ts";
import { TestChain } from "../../test-support/test-chain.ts";

const ASSET_DIRECTORY = new URL("../../../crates/pelagic-http/assets/", import.meta.url);
const ASSETS: Record<string, string> = {
  "": "index.html",
  "status.css": "status.css",
  "status.js": "status.js",
};
const MARKUP = '<img src="x" onerror="alert(1)">';

const chain = new TestChain(1, MARKUP);
const browser = await launchBrowser();
after(() => browser.close());

/** Serves the page under a path prefix, as a reverse proxy would, with height 98 final. */
async function startPage(context: TestContext, status: Record<string, unknown>) {
  const streams: ServerResponse[] = [];
  const baseUrl = await startServer(context, (url, response) => {
    const path = url.pathname.match(/^\/prefix\/(.*)/)?.[1] ?? "missing";
    const asset = ASSETS[path];
    if (asset) {
      response.setHeader(
        "content-type",
        `text/${extname(asset).slice(1).replace("js", "javascript")}`,
      );
      response.end(readFileSync(new URL(asset, ASSET_DIRECTORY)));
    } else if (path === "v1/status") {
      sendJson(response, status, status.state === undefined ? 502 : 200);
    } else if (path === "v1/info") {
      sendJson(response, chain.anchor, status.state === "genesis" ? 503 : 200);
    } else {
      if (path.endsWith("stream")) streams.push(response);
      createChainHandler(chain, 98)(url, response);
    }
  });
  const [page, errors] = await openPage(browser, `${baseUrl}/prefix/`);
  context.after(() => page.close());
  const sendEvent = async (encoded: string): Promise<void> => {
    const stream = await waitUntil("an open stream", () => streams.find(({ closed }) => !closed));
    stream.write(formatEvent(encoded));
  };
  return { page, errors, sendEvent };
}

test("shows verified heights, signers, latency, the epoch and the ceremony", async (context) => {
  const { page, errors, sendEvent } = await startPage(context, {
    state: "active",
    collector_index: 17,
    genesis_time_ms: 1_000_000,
    round_interval_ms: 500,
    ceremony: {
      kind: "handoff",
      phase: "respond",
      receiver_count: 400,
      dealers: [1, 2, 7],
      disqualifications: [{ dealer: 7, complainer: 12, reason: MARKUP }],
      transcript_root: null,
    },
  });
  await waitForText(page, "#epoch-note", /handoff: 2$/);
  await waitForText(page, "#phases [aria-current=step]", "Respond");
  for (const height of [99, 100, 101]) {
    await page.clock.setFixedTime(1_000_000 + height * 500 + height - 20);
    await sendEvent(chain.getEncoded(height));
    await waitForText(page, "#height", String(height));
  }
  assert.equal(await page.textContent("#latency"), "80 ms");
  assert.equal(await page.textContent("#epoch"), "1");
  assert.equal(await page.textContent("#signer-count"), "300 / 400");
  assert.equal(await page.locator("#chart-bars .handoff").count(), 1);
  const signedFlags = await page
    .locator("#signer-grid i")
    .evaluateAll((cells) => cells.map((cell) => cell.classList.contains("signed")));
  assert.deepEqual(
    signedFlags,
    Array.from({ length: 400 }, (_, member) => (member + 101) % 4 !== 0),
  );
  assert.equal(await page.getAttribute("#signer-grid .collector", "title"), "Member 17");
  assert.equal(await page.textContent("#chain-id"), MARKUP);
  assert.equal(
    await page.textContent("#disqualifications"),
    `Dealer 7, on the complaint of member 12: ${MARKUP}`,
  );
  assert.equal(await page.locator("img").count(), 0);
  await page.setViewportSize({ width: 360, height: 800 });
  assert.equal(await page.evaluate("document.documentElement.scrollWidth"), 360);
  assert.deepEqual(errors, []);
});

test("rejects a forged certificate, and recovers", async (context) => {
  const { page, errors, sendEvent } = await startPage(context, { state: "active" });
  await sendEvent(new TestChain(2, MARKUP).getEncoded(99));
  await waitForText(page, "#alert", "signature at height 99 is invalid");
  assert.equal(await page.textContent("#height"), "98");
  await sendEvent(chain.getEncoded(99));
  await waitForText(page, "#height", "99");
  assert.equal(await page.isHidden("#alert"), true);
  assert.equal(await page.textContent("#latency-title"), "Certificate interval, median");
  assert.deepEqual(errors, []);
});

test("reports the genesis ceremony, a carry-over, a stall and an outage", async (context) => {
  const status: Record<string, unknown> = { state: "genesis" };
  const { page, errors } = await startPage(context, status);
  await waitForText(page, "#connection", "Generating the group key");
  Object.assign(status, { state: "active", carried_over: true });
  await waitForText(page, "#height", "98");
  await waitForText(page, "#alert", "carried over");
  await page.clock.setFixedTime(Date.now() + 60_000);
  await waitForText(page, "#connection", /No certificate for \d+ s/);
  status.state = undefined;
  await waitForText(page, "#connection", "Server unreachable");
  assert.deepEqual(errors, []);
});
