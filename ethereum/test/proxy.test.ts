/** `pelagic-ethereum proxy`. The provider's own tests cover the verification of each method. */
import assert from "node:assert/strict";
import { once } from "node:events";
import { request } from "node:http";
import { text as readText } from "node:stream/consumers";
import { test } from "node:test";
import { JsonRpcProvider, Wallet } from "ethers";
import { pad } from "viem";
import {
  type Json,
  RECIPIENT,
  SENDER,
  startCertifiedChain,
} from "../../clients/provider/test/certified-chain.ts";
import { launchBrowser } from "../../clients/test-support/browser.ts";
import {
  createFileScope,
  createTemporaryDirectory,
  waitUntil,
} from "../../clients/test-support/helpers.ts";
import { startServer } from "../../clients/test-support/mock-server.ts";
import { FUNDED_KEY } from "../test-support/anvil.ts";
import { type Options, ServiceProcess, writeTemporaryFile } from "../test-support/service.ts";

const scope = createFileScope();
const chain = await startCertifiedChain(scope);
const anchor = writeTemporaryFile(scope, JSON.stringify(chain.anchor));
const startPage = () =>
  startServer(scope, (_url, response) => response.setHeader("content-type", "text/html").end());
const [allowedPage, otherPage] = [await startPage(), await startPage()];
const createCall = (method: string, ...params: unknown[]) => ({
  jsonrpc: "2.0",
  id: 1,
  method,
  params,
});

function startProxy(options: Options = {}): ServiceProcess {
  const defaults = { anchor, url: chain.endpoint, "rpc-url": chain.anvil.url };
  return new ServiceProcess(scope, "proxy", { ...defaults, ...options });
}

async function getUrl(proxy: ServiceProcess): Promise<string> {
  return new URL((await proxy.sendRequest("/healthz")).url).origin;
}

/** Unlike `fetch`, it can set any header. */
async function postBody(body: unknown, headers = {}, target = url): Promise<[number, Json]> {
  const allHeaders = { "content-type": "application/json", ...headers };
  const outgoing = request(target, { method: "POST", headers: allHeaders });
  outgoing.end(typeof body === "string" ? body : JSON.stringify(body));
  const [response] = await once(outgoing, "response");
  const text = await readText(response);
  return [response.statusCode, text && JSON.parse(text)];
}

const proxy = startProxy({ "allowed-origin": `${allowedPage}/`, "allowed-host": "Proxy.test" });
const url = await getUrl(proxy);

test("serves ethers, which sends batches", async (context) => {
  await proxy.waitUntilReady();
  const provider = new JsonRpcProvider(url, undefined, { cacheTimeout: -1 });
  context.after(() => provider.destroy());
  const response = await new Wallet(FUNDED_KEY, provider).sendTransaction({
    to: RECIPIENT,
    value: 3n,
  });
  const wait = provider.send("pelagic_waitForFinalReceipt", [response.hash]);
  await chain.finalizeBlocks();
  assert.equal((await wait).transaction.value, "0x3");
  assert.equal((await response.wait())?.from, SENDER.address);
  assert.equal(await provider.getBalance(RECIPIENT), 3n);
});

test("answers each call of a batch in order, but no notification", async () => {
  const notification = { jsonrpc: "2.0", method: "eth_chainId" };
  const [, replies] = await postBody([
    { ...createCall("eth_chainId"), id: "a" },
    notification,
    createCall("debug_traceCall"),
    null,
    { ...createCall("eth_chainId"), id: {} },
    { ...createCall("eth_getBalance"), id: 0, params: {} },
  ]);
  assert.deepEqual(
    replies.map(({ id, result, error }: Json) => [id, result ?? error.code]),
    [
      ["a", "0x7a69"],
      [1, -32601],
      [null, -32600],
      [null, -32600],
      [0, -32602],
    ],
  );
  assert.deepEqual(replies[1].error.data, { reason: "unsupported_method" });
  assert.deepEqual(await postBody(notification), [204, ""]);
  assert.equal((await postBody(`\ufeff${JSON.stringify(createCall("eth_accounts"))}\r\n`))[0], 200);
});

test("refuses malformed and oversized requests", async () => {
  const createBatch = (length: number) => Array(length).fill(createCall("eth_accounts"));
  assert.equal((await postBody(createBatch(100)))[1].length, 100);
  for (const [body, expectedStatus, expectedCode] of [
    ["{", 400, -32700],
    ["7", 200, -32600],
    [[], 400, -32600],
    [createBatch(101), 400, -32600],
    [" ".repeat((4 << 20) + 1), 413, -32600],
  ] as const) {
    const [status, { error }] = await postBody(body);
    assert.deepEqual([status, error.code], [expectedStatus, expectedCode]);
  }
  assert.equal((await fetch(url)).status, 405);
});

test("refuses a request above 256 concurrent ones, until their clients leave", async () => {
  const controller = new AbortController();
  const headers = { "content-type": "application/json" };
  const body = JSON.stringify(createCall("pelagic_waitForFinalReceipt", pad("0x01")));
  const waits = Array.from({ length: 257 }, () =>
    fetch(url, { method: "POST", headers, body, signal: controller.signal }),
  );
  assert.equal((await Promise.race(waits)).status, 429);
  controller.abort();
  await waitUntil(
    "a free slot",
    async () => (await postBody(createCall("eth_accounts")))[0] === 200,
  );
});

test("refuses other hosts, origins and content types", async () => {
  for (const [headers, expectedStatus] of [
    [{ host: "localhost:1" }, 200],
    [{ host: "[::1]:1" }, 200],
    [{ host: "proxy.test" }, 200],
    [{ host: "rebound.test:7410" }, 403],
    [{ host: "127.0.0.1.rebound.test" }, 403],
    [{ origin: "null" }, 403],
    [{ origin: otherPage }, 403],
    [{ "content-type": "text/plain" }, 415],
  ] as const) {
    const [status] = await postBody(createCall("eth_accounts"), headers);
    assert.equal(status, expectedStatus, JSON.stringify(headers));
  }
  assert.equal((await postBody("", { host: "rebound.test" }, `${url}/readyz`))[0], 403);
});

test("takes a transaction from an allowed page in Chromium, and from no other", async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const page = await browser.newPage();
  const raw = await chain.signTransaction({ to: RECIPIENT, nonce: 2 });
  const body = JSON.stringify(createCall("eth_sendRawTransaction", raw));
  for (const [origin, expectedCount] of [
    [otherPage, "0x0"],
    [allowedPage, "0x1"],
  ] as const) {
    await page.goto(origin);
    for (const mode of ["no-cors", "cors"] as const) {
      const init = { method: "POST", mode, headers: { "content-type": "application/json" }, body };
      await page.evaluate(([url, init]) => fetch(url, init).then(String, String), [
        url,
        init,
      ] as const);
    }
    assert.equal((await chain.askAnvil("txpool_status")).pending, expectedCount);
  }
});

test("reports a server without proofs, and redacts the key that it quotes", async () => {
  const key = "secret-api-key";
  const rpcUrl = await chain.startRpcServer((call) =>
    call.method === "eth_getProof"
      ? { error: { code: -32601, message: `not in the plan of ${key}` } }
      : chain.forwardCall(call),
  );
  const proxy = startProxy({ "rpc-url": `${rpcUrl}/${key}` });
  assert.match(
    await proxy.waitForProblem("rpc_failed"),
    /does not offer eth_getProof.*\[redacted\]/,
  );
  const [, { error }] = await postBody(
    createCall("eth_getCode", RECIPIENT),
    {},
    await getUrl(proxy),
  );
  assert.match(error.message, /plan of \[redacted\]/);
});

test("reports a server that fails while no height becomes final", async () => {
  let isDown = false;
  const rpcUrl = await chain.startRpcServer((call) =>
    isDown ? { error: { code: -32603 } } : chain.forwardCall(call),
  );
  const proxy = startProxy({ "rpc-url": rpcUrl });
  await proxy.waitUntilReady();
  isDown = true;
  await proxy.waitForProblem("rpc_failed");
});

test("refuses a stale chain, and a height below the stored one", async () => {
  const freshness = { "genesis-time-ms": 0, "round-interval-ms": 500, "max-age-ms": 5000 };
  assert.match(await startProxy(freshness).waitForProblem("no_certificates"), /too_old/);
  const options = { "state-directory": createTemporaryDirectory(scope) };
  await startProxy(options).waitUntilReady();
  const staleUrl = await startServer(scope, async (_url, response) =>
    response.end(await (await fetch(`${chain.endpoint}/v1/certificates/1`)).text()),
  );
  const problem = await startProxy({ ...options, url: staleUrl }).waitForProblem("no_certificates");
  assert.match(problem, /below high-water mark/);
});

test("exits with 2 on a bad option", async () => {
  const cases: Options[] = [
    { "max-age-ms": 1 },
    { "allowed-origin": "*" },
    { "osaka-time": "soon" },
  ];
  for (const options of cases) assert.equal(await startProxy(options).waitForExitCode(), 2);
});
