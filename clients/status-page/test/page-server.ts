/** A mock server that serves the page under a path prefix, as a reverse proxy would. */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import { DESKTOP, launchBrowser, openPage, waitForText } from "../../test-support/browser.ts";
import {
  createChainHandler,
  type Handler,
  requireCredentials,
  sendError,
  sendJson,
  startServer,
} from "../../test-support/mock-server.ts";
import { listIntegers, TestChain } from "../../test-support/test-chain.ts";
import type { Member, MemberList, Status } from "../src/api.ts";

export const MARKUP = '<img src="x" onerror="alert(1)">';
const GENESIS_TIME_MS = 1_000_000;
const ASSET_DIRECTORY = new URL("../../../crates/pelagic-http/assets/", import.meta.url);
const CONTENT_TYPES: Record<string, string> = {
  "index.html": "text/html",
  "status.css": "text/css",
  "status.js": "text/javascript",
};

export const chain = new TestChain(1, MARKUP);
for (const height of listIntegers(79, 20)) chain.getEncoded(height);
const browser = await launchBrowser();
after(() => browser.close());

/** Returns 400 members, each with the fields that `getFields` gives its index. */
export function createCommittee(getFields?: (index: number) => Partial<Member>): MemberList {
  const members = listIntegers(0, 400).map((index) => ({
    address: `host-${index}:7400`,
    transport_key: `key${index}`,
    ...getFields?.(index),
  }));
  return { epoch: 0, members };
}

/** Its clock is in 1970, so every test also has a device clock that is wrong by decades. */
export class PageServer {
  chain = chain;
  anchor = chain.anchor;
  finalHeight = 98;
  latencyMs = 80;
  ageMs = 10;
  isReachable = true;
  /** `USER:PASSWORD`, if the server requires Basic authentication. */
  credentials: string | undefined;
  /** Answers every request instead of the server. */
  interceptRequest: Handler | undefined;
  /** Overrides fields of `/v1/status`. */
  status: Partial<Status> = {};
  /** Further JSON responses, by path. */
  documents: Record<string, unknown> = {};
  /** By path, the delay of a response of `documents`. */
  delaysMs: Record<string, number> = {};

  /** Matches the exceptions that the page may report. */
  expectedErrorPattern: RegExp | undefined;

  constructor(fields: Partial<PageServer> = {}) {
    Object.assign(this, fields);
  }

  /** Opens the page. The test fails if the page throws, or turns server text into markup. */
  async openPage(context: TestContext, device = DESKTOP, fragment = ""): Promise<Page> {
    const browserContext = await browser.newContext(device);
    const { credentials } = this;
    const origin = await startServer(
      context,
      credentials ? requireCredentials(credentials, this.#handleRequest) : this.#handleRequest,
    );
    const url = `${credentials ? origin.replace("//", `//${credentials}@`) : origin}/prefix/${fragment}`;
    const [page, errors] = await openPage(browserContext, url);
    context.after(async () => {
      const imageCount = await page.locator("img").count();
      await browserContext.close();
      const unexpectedErrors = errors.filter((error) => !this.expectedErrorPattern?.test(error));
      assert.deepEqual([unexpectedErrors, imageCount], [[], 0]);
    });
    return page;
  }

  async advanceToHeight(page: Page, height: number): Promise<void> {
    this.finalHeight = height;
    await waitForText(page, "#height", height.toLocaleString("en-US"));
  }

  readonly #handleRequest: Handler = (url, response) => {
    const path = url.pathname.replace(/^\/prefix\//, "") || "index.html";
    if (/certificates\/\d+$/.test(path))
      response.setHeader("cache-control", "max-age=3600, immutable");
    if (this.interceptRequest) {
      this.interceptRequest(url, response);
    } else if (!this.isReachable) {
      sendError(response, 503, "upstream_unavailable");
    } else if (path in CONTENT_TYPES) {
      response.writeHead(200, {
        "content-type": CONTENT_TYPES[path],
        "content-security-policy": "default-src 'self'; img-src 'self' data:",
      });
      response.end(readFileSync(new URL(path, ASSET_DIRECTORY)));
    } else if (path === "v1/status") {
      sendJson(response, {
        state: "active",
        epoch: Math.floor(this.finalHeight / 100),
        final_height: this.finalHeight,
        final_age_ms: this.ageMs,
        server_time_ms: GENESIS_TIME_MS + this.finalHeight * 500 + this.latencyMs + this.ageMs,
        genesis_time_ms: GENESIS_TIME_MS,
        round_interval_ms: 500,
        ...this.status,
      });
    } else if (path === "v1/info") {
      sendJson(response, this.anchor, this.status.state === "genesis" ? 503 : 200);
    } else if (path in this.documents) {
      const [document, delayMs] = [this.documents[path], this.delaysMs[path]];
      if (delayMs) setTimeout(() => sendJson(response, document), delayMs);
      else sendJson(response, document);
    } else if (path.startsWith("v1/certificates")) {
      createChainHandler(this.chain, this.finalHeight)(url, response);
    } else {
      sendError(response, 404, "unknown_path");
    }
  };
}
