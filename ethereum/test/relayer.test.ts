import assert from "node:assert/strict";
import { test } from "node:test";
import { gzipSync } from "node:zlib";
import {
  encodeCertificateArguments,
  encodeConstructorArguments,
  TrustAnchor,
} from "pelagic-client";
import { PelagicLightClient } from "pelagic-contracts";
import {
  encodePacked,
  keccak256,
  numberToHex,
  parseGwei,
  toFunctionSelector,
  zeroHash,
} from "viem";
import { privateKeyToAddress } from "viem/accounts";
import { waitUntil } from "../../clients/test-support/helpers.ts";
import { sendJson, startServer } from "../../clients/test-support/mock-server.ts";
import { listIntegers, TestChain } from "../../clients/test-support/test-chain.ts";
import { FUNDED_KEY } from "../test-support/anvil.ts";
import {
  createRotation,
  FAULTS,
  forwardRequest,
  listTransactions,
} from "../test-support/provider.ts";
import { createRelayerFixture } from "../test-support/relayer-fixture.ts";
import { ServiceProcess, writeTemporaryFile } from "../test-support/service.ts";

const TOKEN = "0123456789abcdef";
const PROOF_REQUEST = { method: "PUT", headers: { authorization: `Bearer ${TOKEN}` } };
const SENDER = { address: privateKeyToAddress(FUNDED_KEY) };

test("proves older heights on request, and names the cause of each refusal", async (context) => {
  const { client, contract, getHeight, startRelayer, waitForHeight } =
    await createRelayerFixture(context);
  const relayer = startRelayer({ "proof-token-file": writeTemporaryFile(context, TOKEN) });
  await waitForHeight(5n);
  const requestProof = async (height: string, token = TOKEN) => {
    const init = { method: "PUT", headers: { authorization: `Bearer ${token}` } };
    const response = await relayer.sendRequest(`/v1/proofs/${height}`, init);
    return { status: response.status, body: await response.json() };
  };
  const proofs = await Promise.all(["2", "3", "2", "5"].map((height) => requestProof(height)));
  assert.deepEqual(
    proofs.map(({ body }) => body.height),
    [2, 3, 2, 5],
  );
  assert.equal(proofs.filter(({ body }) => body.transaction_hash !== null).length, 2);
  for (const { body } of proofs) {
    const call = { ...contract, functionName: "blockHashes", args: [BigInt(body.height)] } as const;
    assert.equal(await client.readContract(call), `0x${body.block_hash}`);
  }
  assert.equal(await getHeight(), 5n);
  for (const [height, token, ...expected] of [
    ["1", `${TOKEN}0`, 401, "unauthorized"],
    ["6", TOKEN, 404, "not_final"],
    ["0", TOKEN, 400, "invalid_argument"],
    ["%zz", TOKEN, 400, "invalid_argument"],
    ["0x1", TOKEN, 400, "invalid_argument"],
    [String(2n ** 64n), TOKEN, 400, "invalid_argument"],
  ] as const) {
    const { status, body } = await requestProof(height, token);
    assert.deepEqual([status, body.error.code], expected);
  }
});

test("submits again after a reorganization, and reports a stall", async (context) => {
  const { client, startRelayer, waitForHeight } = await createRelayerFixture(context);
  const id = await client.snapshot();
  const relayer = startRelayer({ "stall-timeout-ms": 500 });
  await relayer.waitForOutput(/(recorded a height)/);
  await client.revert({ id });
  await waitForHeight(5n);
  await relayer.waitForProblem("no_certificates");
  assert.match(await relayer.getMetrics(), /^pelagic_relayer_problem{code="no_certificates"} 1$/m);
});

test("replaces a stuck transaction of an earlier process with the newest height", async (context) => {
  const { client, finalizeHeight, getHeight, startRelayer } = await createRelayerFixture(context);
  await client.setAutomine(false);
  const relayer = startRelayer({ "inclusion-timeout-ms": 100, "max-fee-gwei": 4 });
  const listPending = async () =>
    Object.values((await client.getTxpoolContent()).pending).flatMap(Object.values);
  await waitUntil("the maximum fee", async () => {
    const pending = await listPending();
    assert.ok(pending.length <= 1 && BigInt(pending[0]?.maxFeePerGas ?? 0) <= parseGwei("4"));
    return BigInt(pending[0]?.maxFeePerGas ?? 0) > parseGwei("3");
  });
  assert.match(relayer.output, /transaction_failed.*not included within 100 ms/);
  await relayer.stopProcess("SIGKILL");
  finalizeHeight();
  const [stuck] = await listPending();
  await startRelayer({ "inclusion-timeout-ms": 100 }).waitForProblem("transaction_failed");
  await waitUntil("a replacement", async () => (await listPending())[0].input !== stuck.input);
  await client.mine({ blocks: 1 });
  assert.equal(await getHeight(), 6n);
  assert.equal((await client.getBlock()).transactions.length, 1);
});

test("keeps its fees while receipt and nonce queries fail", async (context) => {
  const { client, provider, startRelayer } = await createRelayerFixture(context);
  await client.setAutomine(false);
  let [errorCount, isMined] = [0, false];
  provider.behavior = (exchange) => {
    const { method, params } = exchange.request;
    const isPoll = method === "eth_getTransactionCount" && params?.[1] === "latest" && !isMined;
    if (!isPoll && method !== "eth_getTransactionReceipt") return forwardRequest(exchange);
    errorCount++;
    return FAULTS.indexingError(exchange);
  };
  const baseFee = (await client.getBlock()).baseFeePerGas as bigint;
  const relayer = startRelayer();
  await waitUntil("several failed polls", () => errorCount > 8);
  assert.match(await relayer.waitForProblem("rpc_failed"), /indexing/);
  assert.deepEqual(
    listTransactions(provider).map((sent) => [sent.maxPriorityFeePerGas, sent.maxFeePerGas]),
    [[parseGwei("1"), parseGwei("1") + 2n * baseFee]],
  );
  await client.mine({ blocks: 1 });
  isMined = true;
  await relayer.waitForOutput(/(recorded a height)/);
  await relayer.waitUntilReady();
  assert.equal(listTransactions(provider).length, 1);
  assert.equal(relayer.output.match(/"level":"warn"/g)?.length, 1);
});

test("succeeds when the transaction that it has replaced is included", async (context) => {
  const { client, provider, startRelayer } = await createRelayerFixture(context);
  await client.setAutomine(false);
  // The block producer includes the first transaction just after the provider accepts the second.
  provider.behavior = async (exchange) => {
    const isSend = exchange.request.method === "eth_sendRawTransaction";
    if (!isSend || listTransactions(provider).length === 1) return forwardRequest(exchange);
    await client.mine({ blocks: 1 });
    sendJson(exchange.response, { result: zeroHash });
  };
  const relayer = startRelayer({ "inclusion-timeout-ms": 100 });
  await relayer.waitForOutput(/(recorded a height)/);
});

test("raises a pending bid's priority fee after the suggestion has fallen", async (context) => {
  const { client, provider, startRelayer } = await createRelayerFixture(context);
  await client.setAutomine(false);
  provider.behavior = (exchange) => {
    if (exchange.request.method !== "eth_maxPriorityFeePerGas") return forwardRequest(exchange);
    const suggestion = parseGwei(listTransactions(provider).length === 0 ? "8" : "2");
    return sendJson(exchange.response, { result: numberToHex(suggestion) });
  };
  startRelayer({ "inclusion-timeout-ms": 100 });
  const replacement = await waitUntil("a replacement", () => listTransactions(provider)[1]);
  assert.equal(replacement.maxPriorityFeePerGas, parseGwei("10") + 1n);
});

test("sends the newest certificate after an update has waited for a proof", async (context) => {
  const { client, finalizeHeight, provider, startRelayer } = await createRelayerFixture(context);
  const relayer = startRelayer({ "proof-token-file": writeTemporaryFile(context, TOKEN) });
  await relayer.waitForOutput(/(recorded a height)/);
  await client.setAutomine(false);
  const proof = relayer.sendRequest("/v1/proofs/2", PROOF_REQUEST);
  await waitUntil("the proof's transaction", () => listTransactions(provider).length === 2);
  for (const height of [6, 7]) {
    finalizeHeight();
    await waitUntil(`height ${height}`, async () =>
      (await relayer.getMetrics()).includes(`_final_height ${height}\n`),
    );
  }
  await client.setIntervalMining({ interval: 1 });
  assert.equal((await proof).status, 200);
  assert.equal(await relayer.waitForOutput(/"height":([67]),.*recorded a height/), "7");
});

test("reports a failed proof until another one succeeds", async (context) => {
  const { client, startRelayer } = await createRelayerFixture(context);
  const relayer = startRelayer({
    "proof-token-file": writeTemporaryFile(context, TOKEN),
    "stall-timeout-ms": 3_600_000,
  });
  await relayer.waitForOutput(/(recorded a height)/);
  await client.setBalance({ ...SENDER, value: 1n });
  assert.equal((await relayer.sendRequest("/v1/proofs/2", PROOF_REQUEST)).status, 503);
  assert.match(await relayer.waitForProblem("rpc_failed"), /funds/i);
  await client.setBalance({ ...SENDER, value: 10n ** 18n });
  assert.equal((await relayer.sendRequest("/v1/proofs/2", PROOF_REQUEST)).status, 200);
  await relayer.waitUntilReady();
});

test("deploys one contract while receipts are not indexed", async (context) => {
  const { client, contract, deployContract, provider } = await createRelayerFixture(context);
  provider.behavior = (exchange) =>
    (/Receipt/.test(exchange.request.method) ? FAULTS.indexingError : forwardRequest)(exchange);
  const address = await deployContract();
  assert.notEqual(address, contract.address);
  assert.equal(await client.getCode({ address }), await client.getCode(contract));
  assert.equal(await client.getTransactionCount(SENDER), 2);
});

test("deploys one contract if a reorganization moves its transaction between two reads", async (context) => {
  const { client, contract, deployContract, provider } = await createRelayerFixture(context);
  const id = await client.snapshot();
  let isReorganized = false;
  provider.behavior = async (exchange) => {
    if (/Receipt/.test(exchange.request.method)) return FAULTS.indexingError(exchange);
    if (exchange.request.method === "eth_getCode" && !isReorganized) {
      isReorganized = true;
      await client.revert({ id });
      await client.mine({ blocks: 1 });
      await exchange.callBackend(provider.requests.find(({ method }) => /sendRaw/.test(method)));
      await waitUntil(
        "the second inclusion",
        async () => (await client.getTransactionCount(SENDER)) === 2,
      );
    }
    return forwardRequest(exchange);
  };
  assert.equal(
    await client.getCode({ address: await deployContract() }),
    await client.getCode(contract),
  );
  assert.equal(await client.getTransactionCount(SENDER), 2);
});

test("does not wait for the timeout if a reorganization drops the preceding nonce", async (context) => {
  const { client, finalizeHeight, provider, startRelayer } = await createRelayerFixture(context);
  const id = await client.snapshot();
  await startRelayer({ "inclusion-timeout-ms": 3_600_000 }).waitForOutput(/(recorded a height)/);
  await client.setAutomine(false);
  finalizeHeight();
  await waitUntil("a pending transaction", () => listTransactions(provider).length === 2);
  await client.revert({ id });
  await client.mine({ blocks: 1 });
  const resent = await waitUntil("a third transaction", () => listTransactions(provider)[2]);
  assert.equal(resent.nonce, 1);
});

test("decompresses no response of a relay", async (context) => {
  const { startRelayer } = await createRelayerFixture(context);
  const body = gzipSync(JSON.stringify({ encoded: new TestChain().getEncoded(5) }));
  const url = await startServer(context, (_url, response) =>
    response.writeHead(200, { "content-encoding": "gzip" }).end(body),
  );
  assert.equal(await startRelayer({ url }).waitForOutput(/(recorded a height|url-1)/), "url-1");
});

test("does not print the address of another anchor's pending deployment", async (context) => {
  const { client, contract, deployContract, provider } = await createRelayerFixture(context);
  await client.setAutomine(false);
  await client.deployContract({
    ...PelagicLightClient,
    args: encodeConstructorArguments(new TrustAnchor(new TestChain(2).anchor)),
    account: SENDER.address,
    maxFeePerGas: parseGwei("60"),
    maxPriorityFeePerGas: parseGwei("50"),
  });
  const deployment = deployContract();
  await waitUntil("an underpriced transaction", () => listTransactions(provider).length === 1);
  await client.mine({ blocks: 1 });
  await client.setIntervalMining({ interval: 1 });
  assert.equal(await client.getCode({ address: await deployment }), await client.getCode(contract));
});

test("pays once per operation, at the market's fee, through every provider fault", async (context) => {
  const { client, deployContract, finalizeHeight, provider, startRelayer, waitForHeight } =
    await createRelayerFixture(context);
  const faults = Object.values(FAULTS);
  provider.behavior = createRotation(faults.flatMap((fault) => [fault, forwardRequest]));
  await deployContract({ "rpc-timeout-ms": 1000 });
  const relayer = startRelayer({ "rpc-timeout-ms": 1000 });
  await waitForHeight(5n);
  for (const height of listIntegers(6, faults.length)) {
    finalizeHeight();
    await waitForHeight(BigInt(height));
  }
  assert.equal(await client.getTransactionCount(SENDER), 3 + faults.length);
  const priorityFees = listTransactions(provider).map((sent) => sent.maxPriorityFeePerGas);
  assert.deepEqual(new Set(priorityFees), new Set([parseGwei("1")]));
  assert.doesNotMatch(relayer.output, /internal_error|transaction_failed|anchor_mismatch/);
});

test("sends no second update within the minimum interval", async (context) => {
  const { finalizeHeight, getHeight, startRelayer, waitForHeight } =
    await createRelayerFixture(context);
  const relayer = startRelayer({ "min-interval-ms": 3_600_000, "stall-timeout-ms": 1000 });
  await waitForHeight(5n);
  finalizeHeight();
  await waitUntil("height 6", async () => /_final_height 6$/m.test(await relayer.getMetrics()));
  await relayer.waitForProblem("no_certificates");
  assert.equal(await getHeight(), 5n);
});

test("keeps the minimum interval after an update that failed but was included", async (context) => {
  const { finalizeHeight, getHeight, provider, startRelayer } = await createRelayerFixture(context);
  provider.behavior = (exchange) =>
    (/sendRaw/.test(exchange.request.method) ? FAULTS.connectionReset : forwardRequest)(exchange);
  const relayer = startRelayer({ "min-interval-ms": 3_600_000 });
  await relayer.waitForOutput(/(rpc_failed)/);
  await waitUntil("height 5", async () => /_contract_height 5$/m.test(await relayer.getMetrics()));
  finalizeHeight();
  await waitUntil("height 6", async () => /_final_height 6$/m.test(await relayer.getMetrics()));
  provider.requests.length = 0;
  const selector = toFunctionSelector("latestHeight()");
  await waitUntil(
    "two more steps",
    () =>
      provider.requests.filter((request) => JSON.stringify(request).includes(`"${selector}"`))
        .length >= 2,
  );
  assert.equal(await getHeight(), 5n);
});

test("reports a light client with another trust anchor", async (context) => {
  const { deployContract, startRelayer } = await createRelayerFixture(context);
  const anchor = writeTemporaryFile(context, JSON.stringify(new TestChain(2).anchor));
  const relayer = startRelayer({ "light-client": await deployContract({ anchor }) });
  assert.match(await relayer.waitForProblem("anchor_mismatch"), /InvalidSignature/);
});

async function assertProofMismatch(
  relayer: ServiceProcess,
  expectedMessage: RegExp,
): Promise<void> {
  const response = await relayer.sendRequest("/v1/proofs/5", PROOF_REQUEST);
  const { error } = await response.json();
  assert.deepEqual([response.status, error?.code], [503, "anchor_mismatch"]);
  assert.match(error.message, expectedMessage);
}

test("reports another anchor's light client that already has the chain's height", async (context) => {
  const { client, contract, deployContract, startRelayer } = await createRelayerFixture(context);
  const otherChain = new TestChain(2);
  const address = await deployContract({
    anchor: writeTemporaryFile(context, JSON.stringify(otherChain.anchor)),
  });
  const args = encodeCertificateArguments(otherChain.getEncoded(5));
  const hash = await client.writeContract({
    ...contract,
    address,
    functionName: "submitCertificate",
    args,
  });
  await client.waitForTransactionReceipt({ hash });
  const relayer = startRelayer({
    "light-client": address,
    "proof-token-file": writeTemporaryFile(context, TOKEN),
  });
  await assertProofMismatch(relayer, /InvalidSignature/);
  await relayer.waitForProblem("anchor_mismatch");
});

test("confirms no proof of a height at which the contract has another block", async (context) => {
  const { client, contract, startRelayer } = await createRelayerFixture(context);
  // The storage slot of `blockHashes[5]`.
  const index = keccak256(encodePacked(["uint256", "uint256"], [5n, 1n]));
  await client.setStorageAt({ address: contract.address, index, value: `0x${"ab".repeat(32)}` });
  await client.mine({ blocks: 1 });
  const relayer = startRelayer({ "proof-token-file": writeTemporaryFile(context, TOKEN) });
  await assertProofMismatch(relayer, /has block 0x(ab){32} at height 5/);
});

test("exits with 2 and names an invalid option, without printing a key", async (context) => {
  const invalidKey = "ff".repeat(32);
  for (const [command, name, value] of [
    ["relayer", "private-key-file", writeTemporaryFile(context, invalidKey)],
    ["relayer", "anchor", writeTemporaryFile(context, "{}")],
    ["relayer", "light-client", "0x12"],
    ["adapter", "confirmations", "-1"],
    ["adapter", "chain-token-file", writeTemporaryFile(context, "short")],
  ] as const) {
    const child = new ServiceProcess(context, command, { [name]: value });
    assert.equal(await child.waitForExitCode(), 2);
    assert.match(child.output, new RegExp(`--${name} .* is invalid`));
    assert.ok(!child.output.includes(invalidKey));
  }
});
