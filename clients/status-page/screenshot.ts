/** Writes `docs/status-page.png` from the live page at the URL in the first argument. */
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { DESKTOP, launchBrowser, openPage } from "../test-support/browser.ts";

const CHART_FILL_DURATION_MS = 62_000;

const url = process.argv[2];
if (!url) throw new Error("usage: screenshot.ts URL");
const browser = await launchBrowser();
const [page] = await openPage(
  await browser.newContext({ ...DESKTOP, viewport: { width: 1240, height: 1190 } }),
  url,
);
await setTimeout(CHART_FILL_DURATION_MS);
await page.screenshot({
  path: fileURLToPath(new URL("../../docs/status-page.png", import.meta.url)),
});
await browser.close();
