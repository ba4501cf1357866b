/** The page on a live chain. */
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { DESKTOP, openPage, PHONE, readRows, waitForText } from "../../test-support/browser.ts";
import { listIntegers, TestChain } from "../../test-support/test-chain.ts";
import { chain, createCommittee, MARKUP, PageServer } from "./page-server.ts";

const CEREMONY = {
  kind: "handoff",
  phase: "respond",
  receiver_count: 400,
  dealers: [1, 2, 7],
  disqualifications: [{ dealer: 7, complainer: 12, reason: MARKUP }],
  transcript_root: null,
};

async function submitHeight(page: Page, text: string, expected: string): Promise<void> {
  await page.fill("#lookup-height", text);
  await page.click("#lookup-submit");
  await waitForText(page, "#lookup-verdict", expected);
}

test("shows verified heights, signers, latency and the epoch", async (context) => {
  const server = new PageServer({ status: { collector_indices: [17] } });
  const page = await server.openPage(context);
  await waitForText(page, "#epoch-note", /left: 2$/);
  for (const height of [99, 100, 101]) {
    server.latencyMs = height - 20;
    await server.advanceToHeight(page, height);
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
});

test("charts no latency for heights that the page or the server catches up on", async (context) => {
  const server = new PageServer();
  const page = await server.openPage(context);
  await server.advanceToHeight(page, 98);
  Object.assign(server, { latencyMs: 90_000, status: { state: "recovering" } });
  await server.advanceToHeight(page, 99);
  await waitForText(page, "#notice-title", "is catching up");
  Object.assign(server, { latencyMs: 70, status: {} });
  await server.advanceToHeight(page, 50_000);
  assert.equal(await page.textContent("#latency-note"), "Maximum 70 ms");
  assert.equal(await page.locator("#chart-bars div").count(), 1);
});

test("lists recent ceremonies, or else the current one", async (context) => {
  const server = new PageServer({ status: { ceremony: CEREMONY } });
  const page = await server.openPage(context);
  await waitForText(page, "#phases [aria-current=step]", "Respond");
  assert.deepEqual(await readRows(page, "#ceremonies tr"), [
    ["–", "handoff", "Same group key", "respond", "–", "3", "400", "1", "–"],
  ]);
  const finished = {
    kind: "refresh",
    phase: "activated",
    disqualifications: [],
    transcript_root: "ab".repeat(32),
  };
  server.status = {
    ceremony: CEREMONY,
    recent_ceremonies: [
      { ...CEREMONY, epoch: 4, duration_ms: null },
      { ...CEREMONY, ...finished, epoch: 3, duration_ms: 8240 },
    ],
  };
  await waitForText(page, "#ceremonies", "refresh");
  assert.deepEqual(await readRows(page, "#ceremonies tr"), [
    [
      "4",
      "handoff",
      "Same group key, planned from height 401",
      "respond",
      "–",
      "3",
      "400",
      "1",
      "–",
    ],
    [
      "3",
      "refresh",
      "Same group key, new shares",
      "activated",
      "8.2 s",
      "3",
      "400",
      "0",
      "abababababab…",
    ],
  ]);
  assert.equal(
    await page.textContent("#disqualifications"),
    `Dealer 7 (epoch 4 handoff), on the complaint of member 12: ${MARKUP}`,
  );
});

test("gives each handoff and carried-over epoch a row with its first height", async (context) => {
  const recent_ceremonies = [
    { epoch: 3, kind: "refresh", phase: "activated" },
    { epoch: 2, kind: "handoff", phase: "abandoned" },
    { epoch: 1, kind: "handoff", phase: "activated" },
    { epoch: 0, kind: "genesis", phase: "activated" },
  ].map((fields) => ({ ...CEREMONY, ...fields }));
  const server = new PageServer({
    status: { recent_ceremonies, sealed_epoch: 4, carried_over: true },
  });
  const page = await server.openPage(context);
  await waitForText(page, "#ceremonies", "height 401");
  assert.deepEqual(
    (await readRows(page, "#ceremonies tr")).map((cells) => cells.slice(0, 3).join(" ")),
    [
      "4 carry-over Same group key and members, from height 401",
      "3 refresh Same group key, new shares",
      "3 carry-over Same group key and members, from height 301",
      "2 carry-over Same group key and members, from height 201",
      "2 handoff No new shares",
      "1 handoff Same group key, from height 101",
      "0 genesis New group key, from height 1",
    ],
  );
});

test("opens a height's link at its certificate on a phone, with 400 members", async (context) => {
  const server = new PageServer({
    status: { ceremony: CEREMONY },
    documents: { "v1/members": createCommittee() },
  });
  const page = await server.openPage(context, PHONE, "#height=5");
  await waitForText(page, "#member-summary", "400");
  await waitForText(page, "#lookup-verdict", "Height 5 is final");
  await page.waitForFunction(() => {
    const { top = -1, bottom = 0 } =
      document.getElementById("lookup")?.getBoundingClientRect() ?? {};
    return top >= 0 && bottom <= innerHeight;
  });
});

test("links to JSON that no cache holds from another chain", async (context) => {
  const server = new PageServer({ finalHeight: 2 });
  const page = await server.openPage(context);
  const openJson = async (): Promise<string> => {
    await page.click("#lookup-json");
    await page.waitForURL(/certificates/);
    const { encoded } = JSON.parse(await page.innerText("pre"));
    await page.goBack();
    return encoded;
  };
  assert.equal(await openJson(), chain.getEncoded(2));
  const newChain = new TestChain(2, MARKUP);
  Object.assign(server, { chain: newChain, anchor: newChain.anchor });
  await page.reload();
  await page.click("#accept-anchor");
  assert.equal(await openJson(), newChain.getEncoded(2));
});

test("works at a URL with credentials, and does not show them", async (context) => {
  const page = await new PageServer({ credentials: "user:secret" }).openPage(context);
  await waitForText(page, "#lookup-verdict", "Height 98 is final");
  assert.doesNotMatch(await page.content(), /secret/);
});

test("looks up and verifies any height", async (context) => {
  const server = new PageServer();
  const page = await server.openPage(context);
  await waitForText(page, "#lookup-verdict", "Height 98 is final");
  await submitHeight(page, " 7 ", "Height 7 is final");
  await page.reload();
  await waitForText(page, "#lookup-encoded", chain.getEncoded(7));
  await submitHeight(page, "1,000", "Height 1000 is not final yet");
  assert.equal(await page.isHidden("#lookup-encoded"), true);
  await submitHeight(page, "0", "below first_height 1");
  await submitHeight(page, MARKUP, "whole number");
  await submitHeight(page, "9".repeat(20), "not an unsigned 64-bit integer");
  server.chain = new TestChain(2, MARKUP);
  await submitHeight(page, "8", "Rejected: signature at height 8 is invalid");
});

test("copies the anchor and a certificate", async (context) => {
  const page = await new PageServer().openPage(context, {
    ...DESKTOP,
    permissions: ["clipboard-read"],
  });
  const copyText = async (label: string): Promise<string> => {
    await page.getByRole("button", { name: label }).click();
    return page.evaluate(() => navigator.clipboard.readText());
  };
  assert.equal(await copyText("Copy certificate"), chain.getEncoded(98));
  assert.deepEqual(JSON.parse(await copyText("Copy anchor")), chain.anchor);
});

test("keeps the rows still under the pointer and under the focus", async (context) => {
  const server = new PageServer({ status: { round_interval_ms: 600_000 } });
  const page = await server.openPage(context);
  await waitForText(page, "#lookup-verdict", "Height 98 is final");
  await page.getByRole("link", { name: "95" }).hover();
  await server.advanceToHeight(page, 100);
  assert.equal(await page.textContent("#certificates-note"), "paused, 2 newer");
  await page.mouse.down();
  await page.mouse.up();
  await waitForText(page, "#lookup-verdict", "Height 95 is final");
  await page.mouse.move(0, 0);
  await page.getByRole("link", { name: "100" }).focus();
  await server.advanceToHeight(page, 115);
  await page.keyboard.press("Enter");
  await waitForText(page, "#lookup-verdict", "Height 100 is final");
  await page.getByRole("link", { name: "115" }).waitFor();
});

test("fits a phone, with visible bars and still rows", async (context) => {
  const server = new PageServer({ status: { ceremony: CEREMONY } });
  const page = await server.openPage(context, PHONE);
  for (const height of [98, 99, 100]) await server.advanceToHeight(page, height);
  assert.equal(await page.evaluate("document.documentElement.scrollWidth"), 360);
  const barWidth = (await page.locator("#chart-bars div").first().boundingBox())?.width ?? 0;
  assert.ok(barWidth >= 4, `a bar is ${barWidth} px wide`);
  await page.locator("#certificates a").first().tap();
  await waitForText(page, "#lookup-verdict", "Height 98 is final");
  assert.match(page.url(), /#height=98$/);
  await page.getByRole("button", { name: "Resume" }).tap();
  await page.getByRole("link", { name: "100" }).waitFor();
});

test("stays live in more tabs than the browser has connections", async (context) => {
  const server = new PageServer({ finalHeight: 2 });
  const first = await server.openPage(context);
  const pages = [first];
  for (const _ of listIntegers(1, 7)) {
    const [page] = await openPage(first.context(), first.url());
    await waitForText(page, "#height", "2");
    pages.push(page);
  }
  for (const page of pages) await server.advanceToHeight(page, 3);
});
