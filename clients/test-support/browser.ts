import { execFileSync } from "node:child_process";
import { type Browser, chromium, type Page } from "playwright-core";

/** Launches the headless browser that `CHROMIUM` names, or else `chromium` from `PATH`. */
export function launchBrowser(): Promise<Browser> {
  const executablePath =
    process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
}

/** Opens `url`, and collects uncaught exceptions and Content-Security-Policy violations. */
export async function openPage(browser: Browser, url: string): Promise<[Page, errors: string[]]> {
  const page = await browser.newPage({
    viewport: { width: 1240, height: 900 },
    colorScheme: "dark",
  });
  const errors: string[] = [];
  page.on("pageerror", ({ message }) => errors.push(message));
  page.on("console", (message) => {
    if (message.text().includes("Content Security Policy")) errors.push(message.text());
  });
  await page.goto(url);
  return [page, errors];
}

/** Waits until the element `selector` contains `text`. */
export function waitForText(page: Page, selector: string, text: string | RegExp): Promise<void> {
  return page.locator(selector, { hasText: text }).waitFor();
}
