/** The status page of real nodes and relays, while validators stop until the chain stalls. */
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import type { Page } from "playwright-core";
import {
  DESKTOP,
  launchBrowser,
  openPage,
  PHONE,
  readRows,
  waitForText,
} from "../test-support/browser.ts";
import { Devnet, PELAGIC_BINARY } from "../test-support/devnet.ts";

test("follows a devnet through a cut-off relay, a stall and the recovery", async (context) => {
  const browser = await launchBrowser();
  const devnet = new Devnet();
  const signalNodes = (count: number, signal: NodeJS.Signals): void => {
    for (const { pid } of devnet.listNodes().slice(0, count)) process.kill(pid, signal);
  };
  context.after(async () => {
    await browser.close();
    await devnet.stop();
  });
  await devnet.start(
    "--validators 4 --churn 0 --round-interval-ms 250 --epoch-length 10000".split(" "),
  );
  const nodes = devnet.listNodes();
  const nodeUrl = nodes[3]?.client_url as string;
  const errorLists: string[][] = [];
  const openDevice = async (url: string, device = DESKTOP): Promise<Page> => {
    const [page, errors] = await openPage(await browser.newContext(device), url);
    errorLists.push(errors);
    return page;
  };
  const nodePage = await openDevice(nodeUrl);
  const relayPage = await openDevice(await devnet.startRelay(nodes.slice(2)));
  const cutOffPage = await openDevice(await devnet.startRelay(nodes.slice(0, 1)));

  for (const page of [nodePage, relayPage, cutOffPage]) {
    await waitForText(page, "#connection", "Live");
    await waitForText(page, "#latency", /\d m?s/);
    await waitForText(page, "#ceremonies", /genesis|handoff|refresh/);
    await page.locator("#members tr").nth(3).waitFor();
    await waitForText(page, "#lookup-verdict", "is final");
    const anchorFile = join(devnet.directory, "copied-anchor.json");
    writeFileSync(anchorFile, await page.innerText("#anchor"));
    execFileSync(PELAGIC_BINARY, [
      "verify",
      "--anchor",
      anchorFile,
      await page.innerText("#lookup-encoded"),
    ]);
  }

  const { member_index } = await (await fetch(`${nodes[0]?.client_url}/v1/status`)).json();
  try {
    signalNodes(1, "SIGSTOP");
    await waitForText(cutOffPage, "#notice-title", "This relay is cut off");
    await waitForText(nodePage, "#member-summary", "1 of 4 not signing");
    assert.equal((await readRows(nodePage, "#members .faulty"))[0]?.[0], String(member_index));

    signalNodes(2, "SIGSTOP");
    await waitForText(nodePage, "#notice-summary", /is [2-5]\d s old/);
    const phonePage = await openDevice(nodeUrl, PHONE);
    await waitForText(phonePage, "#height", /\d/);
    assert.match(await phonePage.innerText("#notice-summary"), /is ([2-5]\d|\d+ min \d+) s old/);
    assert.equal(await phonePage.evaluate("document.documentElement.scrollWidth"), 360);
    for (const page of [nodePage, relayPage, phonePage]) {
      assert.match(await page.innerText("#notice-title"), /^Finality has stalled/);
    }

    signalNodes(3, "SIGSTOP");
    for (const page of [nodePage, relayPage]) {
      await waitForText(page, "#connection", "Cut off");
      assert.deepEqual(await readRows(page, "#members .faulty"), []);
    }
  } finally {
    signalNodes(3, "SIGCONT");
  }
  for (const page of [nodePage, relayPage, cutOffPage])
    await waitForText(page, "#connection", "Live");
  assert.deepEqual(errorLists.flat(), []);
});
