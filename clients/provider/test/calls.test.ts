/** `eth_call` and `eth_estimateGas` agree with anvil's EVM, or say why they cannot answer. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { concat, encodeErrorResult, type Hex, pad, toHex } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { formatTransactionRequest } from "viem/utils";
import { createFileScope, waitUntil } from "../../test-support/helpers.ts";
import {
  assertRejects,
  type CertifiedChain,
  CHAIN_ID,
  encodeSampleCall,
  RECIPIENT,
  Sample,
  SENDER,
  startCertifiedChain,
} from "./certified-chain.ts";

const chain = await startCertifiedChain(createFileScope(), { hardfork: "osaka" });
const { sample, createProvider } = chain;
await chain.sendTransaction({
  to: sample,
  data: encodeSampleCall("storeValues", 0, 40),
  gas: 2_000_000n,
});
await chain.finalizeBlocks(2);
const { sendCall } = createProvider();
const from = SENDER.address;

/** Returns a creation whose result is the top of the stack after `code`. */
function createProbe(code: string): { data: Hex } {
  return { data: `0x${code}60005260206000f3` };
}

async function assertSameExecution(
  { askAnvil, createProvider }: CertifiedChain,
  call: object,
): Promise<void> {
  const { sendCall } = createProvider();
  const params = [call, await askAnvil("eth_blockNumber")];
  assert.equal(await sendCall("eth_call", ...params), await askAnvil("eth_call", ...params));
  const gas = await sendCall("eth_estimateGas", ...params);
  const ratio = gas / (await askAnvil("eth_estimateGas", ...params));
  assert.ok(ratio >= 1 && ratio <= 64 / 63, `${JSON.stringify(call).slice(0, 200)}: ${ratio}`);
}

for (const hardfork of ["london", "paris", "shanghai", "cancun", "prague", "osaka"]) {
  test(`executes like anvil in ${hardfork}`, async (context) => {
    const chain = await startCertifiedChain(context, { hardfork });
    const to = chain.sample;
    await chain.sendTransaction({ to, data: encodeSampleCall("storeValues", 0, 3) });
    await chain.finalizeBlocks();
    for (const call of [
      { from, to: RECIPIENT, value: "0x1" },
      { from, to: RECIPIENT, data: pad("0x01", { size: 500 }) },
      { to, data: encodeSampleCall("sumValues", 5) },
      { from, to, data: encodeSampleCall("runNested", RECIPIENT), value: "0x3" },
      {
        to,
        data: encodeSampleCall("total"),
        accessList: [{ address: to, storageKeys: [pad("0x")] }],
      },
      { from, data: Sample.bytecode },
    ])
      await assertSameExecution(chain, call);
  });
}

test("gives the call the block's environment", () =>
  assertSameExecution(chain, { from, to: sample, data: encodeSampleCall("readEnvironment") }));

test("applies an EIP-7702 authorization", async () => {
  const authority = privateKeyToAccount(pad("0x08"));
  const authorization = { chainId: CHAIN_ID, address: sample, nonce: 0 };
  const authorizationList = [await authority.signAuthorization(authorization)];
  const call = { from, to: authority.address, data: encodeSampleCall("total"), authorizationList };
  await assertSameExecution(chain, formatTransactionRequest(call));
  assert.equal(await sendCall("eth_call", formatTransactionRequest(call)), pad("0x"));
});

test("reports a revert with its data, and other failures by name", async () => {
  const data = encodeErrorResult({ abi: Sample.abi, errorName: "Refused", args: [4] });
  for (const method of ["eth_call", "eth_estimateGas"]) {
    const call = { to: sample, data: encodeSampleCall("refuseCall", 4) };
    await assert.rejects(sendCall(method, call), { code: 3, data });
    const transfer = sendCall(method, { from: RECIPIENT, to: from, value: "0x1" });
    await assertRejects(transfer, "execution_failed", /insufficient funds/);
    await assertRejects(sendCall(method, { gas: "0x1" }), "execution_failed", /intrinsic gas/);
    await assertRejects(sendCall(method, { gas: toHex(50_000_001) }), "limit_exceeded");
  }
});

test("gives a call 50 million gas although a block has less", async (context) => {
  const chain = await startCertifiedChain(context, { "gas-limit": 10_000_000 });
  const readGas = createProbe("5a");
  assert.ok(BigInt(await chain.createProvider().sendCall("eth_call", readGas)) > 49_000_000n);
});

test("estimates no more gas than Osaka allows in a transaction", async () => {
  const requireGas = (gas: number): Hex =>
    `0x63${pad(toHex(gas), { size: 4 }).slice(2)}5a11600b57fe5b`;
  const estimateGas = (gas: number, osakaTime?: number) =>
    createProvider({ osakaTime }).sendCall("eth_estimateGas", { data: requireGas(gas) });
  for (const osakaTime of [0, undefined])
    assert.ok((await estimateGas(16_720_000, osakaTime)) <= 2 ** 24);
  await assertRejects(estimateGas(20_000_000, 0), "execution_failed");
  await assertRejects(estimateGas(20_000_000), "fork_unknown");
});

test("gives no result that the node's unknown fork changes", async () => {
  // To a provider for which Osaka never activates, it is an unknown fork with Prague's header.
  const { sendCall } = createProvider({ osakaTime: Infinity });
  const countLeadingZeros = createProbe("60011e");
  // Osaka raises the least cost of MODEXP, which the first and the last call depend on.
  const callModexp = "600060006000600060055afa50";
  for (const [method, call] of [
    ["eth_call", createProbe(`5a${callModexp}5a9003`)],
    ["eth_call", countLeadingZeros],
    ["eth_estimateGas", countLeadingZeros],
  ] as const)
    await assertRejects(sendCall(method, call), "verification_failed", /other rules/);
  const estimate = sendCall("eth_estimateGas", { data: `0x${callModexp.repeat(100)}` });
  await assertRejects(estimate, "rpc_failed", /OutOfGas/);
});

test("gives a call the real base fee, although the node gives it 0", async () => {
  const rpcUrl = await chain.startRpcServer((call) =>
    call.method === "eth_call" ? { result: pad("0x") } : chain.forwardCall(call),
  );
  const { baseFeePerGas } = await sendCall("eth_getBlockByNumber", "latest");
  assert.equal(
    await createProvider({ rpcUrl }).sendCall("eth_call", createProbe("48")),
    pad(baseFeePerGas),
  );
});

test("gives no outcome that needs a gas price below the base fee, unless the node does", async () => {
  const rpcUrl = await chain.startRpcServer((call) =>
    call.method === "eth_call" ? { result: pad("0x") } : chain.forwardCall(call),
  );
  const { sendCall: sendToGeth } = createProvider({ rpcUrl });
  // `tx.gasprice - block.basefee`, and a creation that reverts if that is negative.
  const subtraction = createProbe("483a03");
  const requirement = createProbe("483a1015600a575f5ffd5b5f");
  for (const [method, call] of [
    ["eth_call", subtraction],
    ["eth_call", requirement],
    ["eth_estimateGas", requirement],
  ] as const)
    await assertRejects(sendToGeth(method, call), "invalid_params", /set call.maxFeePerGas/);
  const fees = { from, maxFeePerGas: toHex(10n ** 10n), maxPriorityFeePerGas: "0x0" };
  assert.equal(await sendToGeth("eth_call", { ...requirement, ...fees }), pad("0x"));
});

test("refuses an input with which a precompile would block the event loop", async () => {
  const { sendCall } = createProvider({ osakaTime: Infinity });
  for (const [address, data] of [
    ["0x05", concat([pad("0x01"), pad(toHex(1025)), pad("0x01")])],
    ["0x08", pad("0x", { size: 33 * 192 })],
    ["0x09", pad(pad(toHex(500_001), { size: 4 }), { size: 213, dir: "right" })],
    ["0x0c", pad("0x", { size: 129 * 160 })],
    ["0x0e", pad("0x", { size: 33 * 288 })],
    ["0x0f", pad("0x", { size: 33 * 384 })],
  ] as const)
    await assertRejects(
      sendCall("eth_call", { to: pad(address, { size: 20 }), data }),
      "limit_exceeded",
    );
});

test("checks the deadline in code without a jump", async (context) => {
  const hashMemory = "62010000600020";
  const call = { data: `0x${hashMemory.repeat(100)}` };
  await sendCall("eth_call", call);
  let nowMs = performance.now();
  // Each reading of the clock advances it, so the deadline passes after 30 of them.
  context.mock.method(performance, "now", () => (nowMs += 1000));
  await assertRejects(sendCall("eth_call", call, "0x3"), "limit_exceeded", /30000 ms/);
});

test("serves other reads while the server executes calls", async () => {
  let [callCount, isStalled] = [0, true];
  const rpcUrl = await chain.startRpcServer(async (call) => {
    if (call.method === "eth_call" && ++callCount) await waitUntil("the balance", () => !isStalled);
    return chain.forwardCall(call);
  });
  const { sendCall } = createProvider({ rpcUrl });
  const calls = Array.from({ length: 16 }, () => sendCall("eth_call", { to: RECIPIENT }));
  await waitUntil("16 calls", () => callCount === 16);
  assert.equal(await sendCall("eth_getBalance", pad("0xabcd", { size: 20 })), "0x0");
  isStalled = false;
  await Promise.all(calls);
});

test("lets the event loop run during an endless loop", async () => {
  const call = { data: "0x5b600056", gas: toHex(600_000) };
  await sendCall("eth_call", {}, "0x2");
  let tickCount = 0;
  const timer = setInterval(() => tickCount++, 1);
  await assertRejects(sendCall("eth_call", call, "0x2"), "execution_failed", /out of gas/);
  clearInterval(timer);
  assert.ok(tickCount > 0);
});

test("refuses a result that depends on the fork, unless osakaTime is pinned", async () => {
  const countLeadingZeros = createProbe("60011e");
  await assertRejects(sendCall("eth_call", countLeadingZeros), "fork_unknown", /osakaTime/);
  await assertRejects(sendCall("eth_estimateGas", countLeadingZeros), "fork_unknown");
  const osakaTime = Number((await sendCall("eth_getBlockByNumber", "latest")).timestamp);
  const result = await createProvider({ osakaTime }).sendCall("eth_call", countLeadingZeros);
  assert.equal(result, pad("0xff"));
  const early = createProvider({ osakaTime: osakaTime + 1 }).sendCall(
    "eth_call",
    countLeadingZeros,
  );
  await assertRejects(early, "verification_failed", /rules of prague:/);
});

test("refuses precompiles that it lacks, also in a nested call", async () => {
  for (const address of ["000a", "0400"]) {
    const call = sendCall("eth_call", createProbe(`600060006001600061${address}5afa`));
    await assertRejects(call, "unsupported_feature", /precompile/);
  }
});

test("proves the slots of a call in a few requests", async () => {
  const methods: string[] = [];
  const rpcUrl = await chain.startRpcServer((call) => {
    methods.push(call.method);
    return chain.forwardCall(call);
  });
  const call = { to: sample, data: encodeSampleCall("sumValues", 40) };
  assert.equal(await createProvider({ rpcUrl }).sendCall("eth_call", call), pad(toHex(820)));
  assert.ok(methods.length <= 8, methods.join());
});

test("passes on no revert that the server invents", async () => {
  const error = {
    code: 3,
    message: "execution reverted: gas required exceeds allowance",
    data: "0x12345678",
  };
  const rpcUrl = await chain.startRpcServer((call) =>
    call.method === "eth_getProof" ? { error } : chain.forwardCall(call),
  );
  await assert.rejects(createProvider({ rpcUrl }).sendCall("eth_call", { to: sample }), {
    code: -32002,
    data: { reason: "rpc_failed" },
    message: /^(?!.*(revert|exceeds allowance))/,
  });
});
