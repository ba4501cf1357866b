/** Runs each example of docs/verified-reads.md as printed, on anvil with validators and adapters. */
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { copyFileSync, existsSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { launchBrowser } from "../../clients/test-support/browser.ts";
import { createTemporaryDirectory } from "../../clients/test-support/helpers.ts";
import { startServer } from "../../clients/test-support/mock-server.ts";
import { createNetwork } from "../test-support/network.ts";
import { TestProcess } from "../test-support/process.ts";

const ROOT_DIRECTORY = fileURLToPath(new URL("../..", import.meta.url));
const MEMBER_INDICES = [0, 1, 2, 3];
/** PUSH1 0, PUSH1 0, LOG0. */
const LOGGING_CODE = "0x60006000a0";

const page = readFileSync(join(ROOT_DIRECTORY, "docs/verified-reads.md"), "utf8");
const listExamples = (language: string): string[] =>
  Array.from(
    page.matchAll(new RegExp(`\`\`\`${language}\n(.*?)\`\`\``, "gs")),
    (match) => `${match[1]}`,
  );
const [install, configure, runWallet, startProxy, queryProxy, ...otherCommands] =
  listExamples("sh");
const programs = listExamples("js");
const PROGRAM_NAMES = ["wallet.mjs", "pay.mjs", "deposit.mjs", "prove.mjs"];

const network = await createNetwork(MEMBER_INDICES.length);
const { scope, chain, getOperator } = network;
const cwd = createTemporaryDirectory(scope);
const environment = {
  PELAGIC_SOURCE: ROOT_DIRECTORY,
  ETH_RPC_URL: network.blockOptions["rpc-url"],
  RELAY_URL: "",
  npm_config_prefer_offline: "true",
  npm_config_audit: "false",
};

async function runShell(script = "false"): Promise<string> {
  const env = { ...process.env, ...environment };
  return (await promisify(execFile)("bash", ["-euc", script], { cwd, env })).stdout;
}

test("installs the packages outside the checkout", async () => {
  assert.deepEqual([programs.length, otherCommands], [PROGRAM_NAMES.length, []]);
  writeFileSync(join(cwd, "package.json"), "{}");
  await runShell(install);
  await network.startMembers(MEMBER_INDICES.length);
  await network.restartAdapters(MEMBER_INDICES, network.blockOptions);
  await network.finalizeThrough(0, MEMBER_INDICES);
  copyFileSync(getOperator(0).getPath("anchor.json"), join(cwd, "anchor.json"));
  const config = readFileSync(getOperator(0).getPath("node.toml"), "utf8");
  environment.RELAY_URL = `http://${/client_listen = "(.*)"/.exec(config)?.[1]}`;
  await runShell(configure);
  for (const [index, name] of PROGRAM_NAMES.entries())
    writeFileSync(join(cwd, name), programs[index] as string);
});

test("pays with viem and ethers, and credits the deposit", async () => {
  assert.match(await runShell(runWallet), /^final balance 1 after 0x/);
  const [, hash] = /^final balance 2.0 after (\w+)/.exec(await runShell("node pay.mjs")) ?? [];
  assert.match(await runShell(`node deposit.mjs ${hash}`), /^credit 10{18} wei to 0x0+a11ce\n$/);
});

test("pays in Chromium", async (context) => {
  const url = await startServer(context, ({ pathname }, response) => {
    const file = join(cwd, pathname);
    if (pathname.endsWith(".js") && existsSync(file))
      response.setHeader("content-type", "text/javascript").end(readFileSync(file));
    else
      response.setHeader("content-type", "text/html").end(`${/<script.*?>/.exec(page)}</script>`);
  });
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const tab = await browser.newPage();
  const output = new Promise<string>((resolve, reject) => {
    tab.on("console", (message) => message.type() === "log" && resolve(message.text()));
    tab.on("pageerror", reject);
  });
  await tab.goto(url);
  assert.match(await output, /^final balance 3 after 0x/);
});

test("proves a log", async () => {
  const receipt = await network.waitForReceipt(chain.sendTransaction({ data: LOGGING_CODE }));
  assert.equal(
    await runShell(`node prove.mjs ${receipt.transactionHash}`),
    `a log of ${receipt.contractAddress} at height ${receipt.blockNumber}\n`,
  );
});

test("serves a balance through the proxy", async (context) => {
  // `npx` does not forward a signal through its shell, so the trap stops the whole job.
  const script = `cd "$1"; set -m; ( ${startProxy} ) & trap 'kill -- -$!' TERM; wait`;
  const proxy = new TestProcess(context, ["bash", "-c", script, "bash", cwd], environment);
  await proxy.waitForOutput(/"host":"127.0.0.1".*(listening)/);
  assert.equal(BigInt(JSON.parse(await runShell(queryProxy)).result), 3n * 10n ** 18n);
});
