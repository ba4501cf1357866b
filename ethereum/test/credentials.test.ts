import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { test } from "node:test";
import { sendError, sendJson, startServer } from "../../clients/test-support/mock-server.ts";
import { Endpoint } from "../src/endpoint.ts";
import { redactSecrets } from "../src/redaction.ts";
import { FUNDED_KEY, startAnvil } from "../test-support/anvil.ts";
import { CREDENTIAL_PATTERN, startGateway } from "../test-support/provider.ts";
import { createRelayerFixture } from "../test-support/relayer-fixture.ts";
import { ServiceProcess, writeTemporaryFile } from "../test-support/service.ts";

const TOKEN = "0123456789abcdef";

test("the relayer and deploy send the credentials of each URL, and expose none", async (context) => {
  const fixture = await createRelayerFixture(context);
  const rpc = await startGateway(context, fixture.provider.url);
  const relay = await startGateway(context, fixture.relayUrl);
  await fixture.deployContract({ "rpc-url": rpc.url });
  const relayer = fixture.startRelayer({
    "rpc-url": rpc.url,
    url: relay.url,
    "proof-token-file": writeTemporaryFile(context, TOKEN),
  });
  assert.equal(await relayer.waitForOutput(/(recorded a height|"warn".*)/), "recorded a height");

  relay.errorStatus = 403;
  const init = { method: "PUT", headers: { authorization: `Bearer ${TOKEN}` } };
  const proofError = await (await relayer.sendRequest("/v1/proofs/2", init)).text();
  rpc.errorStatus = 200;
  const problem = await relayer.waitForProblem("rpc_failed");
  await relayer.waitForOutput(/(rpc_failed)/);
  for (const text of [proofError, problem, relayer.output + (await relayer.getMetrics())]) {
    assert.match(text, /denied \/v3\/\[redacted\]/);
    assert.doesNotMatch(text, CREDENTIAL_PATTERN);
  }
});

test("the adapter sends the credentials of each URL, and exposes none", async (context) => {
  const validatorUrl = await startServer(context, ({ pathname }, response) =>
    pathname.includes("certificates")
      ? sendError(response, 404, "below_first_height")
      : sendJson(response, { first_height: 1, final_height: null, blocks: [] }),
  );
  const rpc = await startGateway(context, (await startAnvil(context)).url);
  const clientApi = await startGateway(context, validatorUrl);
  const options = {
    confirmations: 0,
    "client-url": clientApi.url,
    "chain-url": validatorUrl,
    "chain-token-file": writeTemporaryFile(context, TOKEN),
  };
  const environment = { ETH_RPC_URL: rpc.url };
  const adapter = new ServiceProcess(context, "adapter", options, { environment });
  await adapter.waitUntilReady();
  for (const [gateway, code] of [
    [clientApi, "validator_refused"],
    [rpc, "rpc_failed"],
  ] as const) {
    gateway.errorStatus = 403;
    const problem = await adapter.waitForProblem(code);
    await adapter.waitForOutput(new RegExp(`(${code})`));
    assert.match(problem, /denied \/v3\/\[redacted\]/);
    assert.doesNotMatch(
      problem + adapter.output + (await adapter.getMetrics()),
      CREDENTIAL_PATTERN,
    );
  }
});

test("a usage error quotes no credential", async (context) => {
  for (const [command, options, environment] of [
    ["relayer", { url: "wss://user:hunter@127.0.0.1" }],
    ["relayer", {}, { PELAGIC_RELAY_URLS: "http://127.0.0.1 user:hunter@127.0.0.1" }],
    ["adapter", { "rpc-url": "127.0.0.1/v3/hunter" }],
    ["adapter", { "chain-url": "http://user:hunter@127.0.0.1" }],
    ["deploy", { anchor: "http://user:hunter@127.0.0.1/v1/info" }],
    ["deploy", { "private-key-file": FUNDED_KEY }],
  ] as const) {
    const child = new ServiceProcess(context, command, options, { environment });
    assert.equal(await child.waitForExitCode(), 2);
    assert.match(child.output, /^error: option '--.* is invalid/);
    assert.doesNotMatch(child.output, new RegExp(`hunter|${FUNDED_KEY.slice(2, 10)}`));
  }
});

test("redacts a truncated key, a key in a host name and a short password, and no other text", () => {
  const hostKey = "0a1b2c3d".repeat(4);
  new Endpoint(`https://me:th@${hostKey}.rpc.invalid/eth/v2/AbCdEfGhIjKlMnOp`);
  assert.equal(
    redactSecrets(`eth_call to ${hostKey}.rpc.invalid/eth/v2/AbCdEfGhI... with password th`),
    "eth_call to [redacted].rpc.invalid/eth/v2/[redacted]... with password [redacted]",
  );
});

test("redacts a credential in each escaped form, also inside JSON", () => {
  const formatHex = (character: string, length: number): string =>
    character.charCodeAt(0).toString(16).padStart(length, "0");
  const escapeJson = (text: string): string => JSON.stringify(text).slice(1, -1);
  const encoders: ((text: string) => string)[] = [
    (text) => text,
    (text) => escapeJson(text).replaceAll("/", "\\/"),
    encodeURIComponent,
    (text) => encodeURIComponent(encodeURIComponent(text)),
    (text) => new URLSearchParams({ "": text }).toString().slice(1),
    (text) => text.replace(/\W/g, (character) => `\\u${formatHex(character, 4)}`),
    (text) => text.replace(/\W/g, (character) => `&#x${formatHex(character, 2)};`),
    (text) => text.replace(/\W/g, (character) => `&#${character.charCodeAt(0)};`),
    (text) => text.replaceAll("&", "&amp;").replaceAll('"', "&quot;"),
    (text) => Buffer.from(text).toString("latin1"),
  ];
  for (const password of ['k7!Rq2x"Wm9$tZ', "Rq2x+k7/Wm9==", "Rq2x\\&€ Wm9", 'k7"Wm9']) {
    new Endpoint(`http://bob:${encodeURIComponent(password)}@rpc.invalid`);
    for (const encodeText of encoders) {
      const text = encodeText(`denied bob:${password}, retry`);
      for (const quotation of [text, escapeJson(text)]) {
        assert.match(redactSecrets(quotation), /^denied.*bob.*\[redacted\].*retry$/, quotation);
        assert.doesNotMatch(redactSecrets(quotation), /k7|Rq2x|Wm9/, quotation);
      }
    }
  }
});

test("an error about a file names the cause, and quotes neither its path nor its content", async (context) => {
  const secret = "Zq81Xw7+Vt63/kLm9PaYt0==";
  const utf16File = writeTemporaryFile(context, "");
  writeFileSync(utf16File, `\ufeff${secret}`, "utf16le");
  for (const [command, options, expectedCause] of [
    ["adapter", { "chain-token-file": secret }, /no such file/],
    ["relayer", { "proof-token-file": secret }, /no such file/],
    ["deploy", { anchor: writeTemporaryFile(context, secret) }, /not JSON/],
    ["deploy", { anchor: utf16File }, /UTF-16/],
  ] as const) {
    const child = new ServiceProcess(context, command, options);
    assert.equal(await child.waitForExitCode(), 2);
    assert.doesNotMatch(child.output, /Zq81|Vt63/);
    assert.match(child.output, expectedCause);
  }
});
