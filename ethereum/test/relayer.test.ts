import assert from "node:assert/strict";
import { test } from "node:test";
import { gzipSync } from "node:zlib";
import { encodeCertificateArguments } from "pelagic-client";
import {
  type Hex,
  numberToHex,
  parseGwei,
  parseTransaction,
  toFunctionSelector,
  zeroHash,
} from "viem";
import { privateKeyToAddress } from "viem/accounts";
import { waitUntil } from "../../clients/test-support/helpers.ts";
import { sendJson, startServer } from "../../clients/test-support/mock-server.ts";
import { listIntegers, TestChain } from "../../clients/test-support/test-chain.ts";
import type { Bid } from "../src/relayer/fees.ts";
import { FUNDED_KEY } from "../test-support/anvil.ts";
import {
  type Behavior,
  createErrorReply,
  createRotation,
  FAULTS,
  forwardRequest,
  listTransactions,
  type Provider,
} from "../test-support/provider.ts";
import { createRelayerFixture } from "../test-support/relayer-fixture.ts";
import { ServiceProcess, writeTemporaryFile } from "../test-support/service.ts";

const SENDER = { address: privateKeyToAddress(FUNDED_KEY) };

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

/** Suggests a priority fee of 7 gwei until a transaction is sent, and then of 2. */
function createFallingSuggestion(provider: Provider): Behavior {
  return (exchange) => {
    if (exchange.request.method !== "eth_maxPriorityFeePerGas") return forwardRequest(exchange);
    const suggestion = parseGwei(listTransactions(provider).length === 0 ? "7" : "2");
    return sendJson(exchange.response, { result: numberToHex(suggestion) });
  };
}

test("raises a pending bid's priority fee after the suggestion has fallen", async (context) => {
  const { client, provider, startRelayer } = await createRelayerFixture(context);
  await client.setAutomine(false);
  provider.behavior = createFallingSuggestion(provider);
  startRelayer({ "inclusion-timeout-ms": 100 });
  const replacement = await waitUntil("a replacement", () => listTransactions(provider)[1]);
  assert.equal(replacement.maxPriorityFeePerGas, parseGwei("8.75") + 1n);
});

test("outbids an earlier process after the suggestion has fallen, and then keeps its limit", async (context) => {
  const { client, provider, startRelayer } = await createRelayerFixture(context);
  await client.setAutomine(false);
  const suggestFee = createFallingSuggestion(provider);
  let pending: Bid | undefined;
  // Anvil compares only the whole fee. This is Geth's rule.
  provider.behavior = (exchange) => {
    const { method, params } = exchange.request;
    if (method !== "eth_sendRawTransaction") return suggestFee(exchange);
    const bid = parseTransaction(params?.[0] as Hex) as Bid;
    const names = ["maxFeePerGas", "maxPriorityFeePerGas"] as const;
    if (names.some((name) => pending && bid[name] * 10n < pending[name] * 11n))
      return createErrorReply(-32000, "replacement transaction underpriced")(exchange);
    pending = bid;
    return forwardRequest(exchange);
  };
  const earlier = startRelayer();
  const earlierBid = await waitUntil("a transaction", () => pending);
  await earlier.stopProcess("SIGKILL");
  startRelayer({ "inclusion-timeout-ms": 100 });
  await waitUntil("a replacement", () => pending !== earlierBid);
  const countBids = () => provider.requests.filter(({ method }) => /sendRaw/.test(method)).length;
  const bidCount = countBids();
  await waitUntil("three more bids, each sent four times", () => countBids() >= bidCount + 12);
  assert.deepEqual(
    [pending, listTransactions(provider).at(-1)].map((bid) => bid?.maxPriorityFeePerGas),
    [parseGwei("10"), parseGwei("10")],
  );
});

test("keeps the priority limit while the base fee exceeds every bid", async (context) => {
  const { client, provider, startRelayer } = await createRelayerFixture(context);
  await client.setNextBlockBaseFeePerGas({ baseFeePerGas: parseGwei("150") });
  await client.mine({ blocks: 1 });
  const refuseBid = createErrorReply(-32000, "replacement transaction underpriced");
  provider.behavior = (exchange) =>
    (/sendRaw/.test(exchange.request.method) ? refuseBid : forwardRequest)(exchange);
  startRelayer({ "inclusion-timeout-ms": 100 });
  await waitUntil(
    "four bids, each of which is sent four times",
    () => provider.requests.filter(({ method }) => /sendRaw/.test(method)).length >= 16,
  );
  assert.equal(listTransactions(provider).at(-1)?.maxPriorityFeePerGas, parseGwei("5"));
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

test("fills a dropped nonce below a transaction that has timed out", async (context) => {
  const { client, finalizeHeight, provider, startRelayer } = await createRelayerFixture(context);
  const id = await client.snapshot();
  const relayer = startRelayer({ "inclusion-timeout-ms": 100 });
  await relayer.waitForOutput(/(recorded a height)/);
  await client.setAutomine(false);
  let isReverted = false;
  // The reorganization occurs between two updates.
  provider.behavior = async (exchange) => {
    const isUpdate = JSON.stringify(exchange.request).includes(
      toFunctionSelector("latestHeight()"),
    );
    if (isUpdate && !isReverted && listTransactions(provider).at(-1)?.nonce === 2) {
      await client.revert({ id });
      await client.mine({ blocks: 1 });
      provider.requests.length = 0;
      isReverted = true;
    }
    return forwardRequest(exchange);
  };
  finalizeHeight();
  const sent = await waitUntil("a transaction", () =>
    isReverted ? listTransactions(provider)[0] : undefined,
  );
  assert.deepEqual([sent.nonce, sent.to], [1, SENDER.address.toLowerCase()]);
});

test("sends enough gas if the estimate is from a fork that has the certificate", async (context) => {
  const { client, contract, provider, startRelayer } = await createRelayerFixture(context);
  const id = await client.snapshot();
  const args = encodeCertificateArguments(new TestChain().getEncoded(5));
  const call = { ...contract, functionName: "submitCertificate", args } as const;
  await client.waitForTransactionReceipt({ hash: await client.writeContract(call) });
  const result = numberToHex(await client.estimateContractGas(call));
  await client.revert({ id });
  provider.behavior = (exchange) =>
    exchange.request.method === "eth_estimateGas"
      ? sendJson(exchange.response, { result })
      : forwardRequest(exchange);
  const outcome = await startRelayer().waitForOutput(/(recorded a height|reverted)/);
  assert.equal(outcome, "recorded a height");
});

test("decompresses no response of a relay", async (context) => {
  const { startRelayer } = await createRelayerFixture(context);
  const body = gzipSync(JSON.stringify({ encoded: new TestChain().getEncoded(5) }));
  const url = await startServer(context, (_url, response) =>
    response.writeHead(200, { "content-encoding": "gzip" }).end(body),
  );
  assert.equal(
    await startRelayer({ url }).waitForOutput(/(recorded a height|Content-Encoding)/),
    "Content-Encoding",
  );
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

test("raises a fee that is refused in any words, and remembers it", async (context) => {
  const { finalizeHeight, provider, startRelayer, waitForHeight } =
    await createRelayerFixture(context);
  provider.behavior = (exchange) => {
    const { method, params } = exchange.request;
    if (method === "eth_maxPriorityFeePerGas")
      return sendJson(exchange.response, { result: numberToHex(parseGwei("1")) });
    const bid =
      method === "eth_sendRawTransaction" && (parseTransaction(params?.[0] as Hex) as Bid);
    const isLow = bid && bid.maxPriorityFeePerGas < parseGwei("2");
    return (isLow ? createErrorReply(-32009, "no") : forwardRequest)(exchange);
  };
  const relayer = startRelayer({ "inclusion-timeout-ms": 1000 });
  for (const height of [5n, 6n, 7n]) {
    await waitForHeight(height);
    if (height < 7n) finalizeHeight();
  }
  const fees = listTransactions(provider).map((sent) => sent.maxPriorityFeePerGas);
  assert.deepEqual(
    fees,
    ["1", "2", "1", "2", "2"].map((gwei) => parseGwei(gwei)),
  );
  assert.match(relayer.output, /the endpoint answered/);
});

test("repeats a rate-limited transaction at the same fee", async (context) => {
  const { provider, startRelayer, waitForHeight } = await createRelayerFixture(context);
  let refusalCount = 0;
  provider.behavior = (exchange) =>
    (/sendRaw/.test(exchange.request.method) && refusalCount++ < 6
      ? FAULTS.rateLimit
      : forwardRequest)(exchange);
  startRelayer({ "inclusion-timeout-ms": 3_600_000 });
  await waitForHeight(5n);
  assert.equal(listTransactions(provider).length, 1);
});
